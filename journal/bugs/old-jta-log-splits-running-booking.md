# A restored copy of a JTA decision log splits a booking that ran while it was copied

Status: open
Rank: 2
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** A copy from the middle of a transaction rolls back its branches in doubt, although the database's branch has committed. [A test run](../third-check.md) had 7 such bookings, one reported as committed.
- **Tried:** [Ranges of begun transactions](old-log-rolls-back-database-branch.md) limit it to those that ran during the copy. No number is recorded in advance any more.
- **The earlier proof is incomplete.** Its two runs are equal only because the database may commit first. If a xalog branch always committed first, its store would keep the decision, and recovery could ask it before it rolls back any branch.
- **Left to try:** That order, in both managers. A database's XID names no store, so its recovery would have to ask every node, and wait while one is down. Each commit would also wait for one sync before the database's. It was not built.
- **Test:** `CrashRecoveryTest.knownBugCopyFromTheMiddleOfABookingDoesNotSplitIt` is expected to fail. It replaces a test that asserted the split.
