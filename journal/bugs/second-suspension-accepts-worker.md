# Under Atomikos, a worker writes into a transaction that is suspended for the second time

Status: fixed
Scripts: sessions/second-suspension-accepts-worker

**Found by:** a model tester, on real processes.

**Severity:** A write that was to be refused returns, and commits with the suspended transaction.

**Promise:** promise (a), and docs/java-client.md: a worker may use a session "not while it is suspended".

**Trigger:** `suspend()`, `resume()` and `suspend()`, as with two `REQUIRES_NEW` steps. A thread without a transaction then uses the session.

**Runs:** 3 of 3. `--control` (the first suspension) and `--manager=narayana` pass.

**0.3.0:** has it too. The fix of fleet/suspended-session-accepts-write misses it, and `noThreadCanUseTheSessionOfASuspendedTransaction` suspends only once.

**Cause:** Atomikos 6.0's `TransactionImp.resumeEnlistedXaReources` removes each resource from its map, so no later suspension calls `end(TMSUSPEND)`. `AtomikosAdapter` does not override `isSuspended`.

**Fix:** `ObservedTransactionManager` counts each transaction's suspensions and resumptions, and `isSuspended` reports them.

**Test:** `noThreadCanUseTheSessionOfASuspendedTransaction` now also suspends twice, which failed without the fix.

The promises:

- (a) A session that is not enlisted in the current transaction throws `IllegalStateException` and never commits by itself.
