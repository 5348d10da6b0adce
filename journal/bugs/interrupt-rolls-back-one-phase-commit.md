# An interrupt rolls back the one-phase commit of one store's resource

Status: fixed
Scripts: streams/interrupt-rolls-back-one-phase-commit

- **Found by:** a model tester, on real processes. No release has it.
- **Symptom:** A thread that was interrupted before `commit()` got `RollbackException` for its deferred write, 20 of 20 times.
- **Cause:** Since [a fix for memory images](cloned-coordinator-repeats-xids.md), that commit sends deferred writes in a request of their own, and every such request was interruptible.
- **Fix:** That of [the general case](interrupt-rolls-back-commit.md).
- **Test:** `WriteBufferingTest.interruptionDoesNotEndACommitOfDeferredWrites`.
