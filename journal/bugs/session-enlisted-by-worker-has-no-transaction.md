# A session that a worker thread has enlisted accepts other transactions, and refuses its own

Status: fixed
Scripts: sessions/session-enlisted-by-worker-has-no-transaction

**Found by:** a model tester, on real processes.

**Severity:** A write of a transaction that rolled back is committed with another. In the session's next transaction, that transaction's own thread gets `IllegalStateException`.

**Promise:** promise (a): "A session that is not enlisted in the current transaction throws `IllegalStateException`". The manual restricts a reused session only for threads without a transaction.

**Trigger:** a thread without a transaction calls `transaction.enlistResource(session.getXAResource())`, which both managers accept. The wrong commit also needs the mistake that promise (a) guards against.

**Runs:** 3 of 3 under Narayana, and 1 of 1 under Atomikos. `--control` passes under both.

**0.3.0:** accepts the other transaction's write too. The refusal of the session's own transaction is a regression of 0378489b.

**Cause:** `SessionBranches.addBranch` records the enlisting thread's transaction, which is null. `belongsToCallingThread` then applies the rule for a manager without an adapter, and ignores the caller's transaction and any suspension.

**Fix:** the adapter finds the transaction by the branch's XID, unless the thread is in a subordinate or nested one, whose XID may name its parent. The enlisting worker may still use the session. So may the threads of a transaction that already had no thread at the enlistment, as before.

**Test:** `sessionThatAWorkerHasEnlistedBelongsToThatTransaction`, under both managers, which failed without the fix.

The promises:

- (a) A session that is not enlisted in the current transaction throws `IllegalStateException` and never commits by itself.
