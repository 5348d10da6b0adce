# An interrupt rolls back a commit on healthy nodes if the transaction has deferred writes

Status: open
Rank: 4
Scripts: fleet/interrupt-rolls-back-commit

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** other promise. The rollback is reported correctly, and `Retries` does not repeat it.

**Promise:** promise (a), docs/java-client.md: "A prepare, commit or rollback finishes, and keeps the thread's interrupt status."

**Trigger:** plain use under Narayana. The thread is interrupted after its last operation has returned, as by `shutdownNow()`. The work runs under `Retries` with default settings and has a JTA synchronization. Under load, `setDeferredLocking(true)` with writes on two stores also showed it, without `Retries`.

**Expected:** `commit()` returns, as it does without the synchronization, without `Retries`, and under Atomikos. **Got:** `RollbackException`, caused by `UNAVAILABLE: the thread was interrupted`.

**Runs:** 3 of 3, each with 20 of 20 commits. Without the interrupt, 0 of 3.

**Cause:** `Call.java:41` makes every `Execute` without a completion interruptible. The commit itself sends the buffered writes in such requests: `FleetBranch.endDeferral` (line 123) and `Branch.endDeferral` (line 191) from `DeferralCheck.beforeCompletion`, and `Branch.acquireDeferredLocks` (line 368) from `selectVoters`.

**Suggested fix:** let the caller choose whether a call is interruptible, and pass false on those paths.

**Test:** [`reproductions/fleet/interrupt-rolls-back-commit`](../../reproductions/fleet/interrupt-rolls-back-commit/run), which is expected to fail.

The promises:

- (a) An interrupt ends the wait for a read or write, while a prepare, commit or rollback finishes and keeps the interrupt status.
