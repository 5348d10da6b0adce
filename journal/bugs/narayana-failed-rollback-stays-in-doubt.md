# After a failed rollback in PostgreSQL, Narayana leaves a node's branch in doubt

Status: open
Scripts: java10/narayana-failed-rollback-stays-in-doubt

- **Found by:** a model tester, on real processes.
- **Symptom:** PostgreSQL (fast shutdown) and a node stop while Narayana rolls a transaction back, and the JVM restarts before the node does. The node's branch keeps its locks until an operator decides it, and the client logs nothing. The symptoms are those of [a failed commit](narayana-auto-commit-off-blocks-recovery.md): a `HeuristicMixedException`, a record that stays and a prepared branch in PostgreSQL. Committing that branch, the remedy there, split 85 of 85 of these transactions. With pgjdbc 42.7.11, each serialization failure at `PREPARE` leaves such a record too, without any fault of PostgreSQL.
- **Cause:** PostgreSQL's `XAER_RMERR` is a heuristic hazard, so Narayana writes a record for the aborted transaction. It omits the node's branch, so no replay reaches that, and because the record exists, the branch is no orphan.
- **Fix:** None was tried, for lack of time. Left to try: treat a record with the status `ABORTED` as missing.
- **Test:** `JointOutageTest.knownBugBranchStaysInDoubtAfterAFailedRollbackOfTheDatabase`. A stub returns PostgreSQL's error code.
