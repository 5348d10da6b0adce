# A restored copy of a JTA decision log splits a booking that ran while it was copied

Status: open
Rank: 2
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** A copy from the middle of a transaction rolls back its branches in doubt, although the database's branch has committed. [A test run](../third-check.md) had 7 such bookings, one reported as committed.
- **Tried:** [Ranges of begun transactions](old-log-rolls-back-database-branch.md) limit it to those that ran during the copy. No number is recorded in advance any more.
- **The earlier proof is incomplete.** Its two runs are equal only because the database may commit first. If a xalog branch always committed first, its store would keep the decision, and recovery could ask it before it rolls back any branch.
- **That order alone was built and dropped.** Narayana's prepared list was sorted so that xalog's branches come first. The test that enlists the database first then passed, but only because its JVM no longer stops between the two commits. If it stops there, the split is mirrored: the node has the commit, and recovery rolls the database's branch back.
- **The whole design was modelled:** `crates/xalog-coordinator/model/database_branch.pml` in the commit "Model a JTA commit in which the xalog branch is first". It has no violation in 358 states if the database's branch waits for the store's answer in the commit, in the replay and in the presumed abort. Without any one of these waits it splits.
- **Why it was not built:** With those waits, a database keeps its locks while a xalog node is down, after every ordinary crash. `recoveryOfOtherParticipantsContinuesWhileOneNodeIsDown` requires the opposite. No design in that order can do both: with the node down, the log and the database are equal whether the JVM crashed before its decision, or the node has committed and the log is a copy. The other order has the earlier proof. So a fix must give up that promise. It also needs a lookup by global ID that applications may call, because a database's XID names no xalog branch.
- **Test:** In `CrashRecoveryTest`, `knownBugCopyFromTheMiddleOfABookingDoesNotSplitIt` and `knownBugCopyFromTheMiddleOfABookingDoesNotSplitItIfTheNodeCommitsFirst` are expected to fail.
