# Under Atomikos, a timed-out transaction of one fleet starts a two-phase commit, which no other resolver finishes

Status: fixed
Scripts: followup/atomikos-timeout-prepares-two-phase

- **Found by:** a model tester, on real processes.
- **Symptom:** A commit after the timeout voted under Atomikos's XID, so only that JVM could free the keys. Without a disk, the error blamed a second resource.
- **Cause:** The timeout adds a `RollbackOnlyParticipant`, so Atomikos prepares even a single resource.
- **Fix:** `CoordinatorObserver` refuses the prepare beside that participant, and Atomikos rolls back.
- **Test:** `AtomikosTest.timedOutTransactionIsRolledBackWithoutAVote`.
