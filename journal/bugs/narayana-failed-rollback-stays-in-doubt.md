# After a failed rollback in PostgreSQL, Narayana leaves a node's branch in doubt

Status: fixed
Scripts: java10/narayana-failed-rollback-stays-in-doubt

- **Found by:** a model tester, on real processes.
- **Symptom:** PostgreSQL (fast shutdown) and a node stop while Narayana rolls a transaction back, and the JVM restarts before the node does. The node's branch keeps its locks until an operator decides it, and the client logs nothing. The symptoms are those of [a failed commit](narayana-auto-commit-off-blocks-recovery.md): a `HeuristicMixedException`, a record that stays and a prepared branch in PostgreSQL. Committing that branch, the remedy there, split 85 of 85 of these transactions. With pgjdbc 42.7.11, each serialization failure at `PREPARE` leaves such a record too, without any fault of PostgreSQL.
- **Cause:** PostgreSQL's `XAER_RMERR` is a heuristic hazard, so Narayana writes a record for the aborted transaction. It omits the node's branch, so no replay reaches that, and because the record exists, the branch is no orphan.
- **Fix:** The object store writes no record for a rollback, so its remaining branches are orphans, and the caller gets `RollbackException`. If a branch does report a heuristic commit or hazard, the caller gets `HeuristicMixedException`, and the log keeps that XID alone, so that recovery warns of it and does not make its resource forget it. Cost: about 100 bytes for each such XID, for ever.
- **The same cause:** Narayana also takes `XA_RBTRANSIENT` from a prepare, which an overloaded or full node returns, for a hazard, and sent that branch no rollback. It now gets one.
- **Wrong guess:** Narayana first writes the record with the status `ABORTING`, so ignoring `ABORTED` alone changed nothing.
- **Test:** `JointOutageTest.branchRollsBackAfterAFailedRollbackOfTheDatabase`, `ErrorCodeTest`.
