# Narayana throws `RollbackException` for a transaction that then commits

Status: fixed
Scripts: java10/narayana-reports-rollback-of-commit

- **Found by:** a model tester, on real processes.
- **Symptom:** PostgreSQL has a fast shutdown during the second phase, and the transaction's node is down for longer than the request timeout, as in a reboot of their host. The caller gets `RollbackException`. The node's branch then commits, and PostgreSQL's stays prepared. Seen with pgjdbc 42.7.15, not with 42.7.11. With PostgreSQL enlisted first, it was a regression of [the fix of a reversed commit](narayana-busy-database-branch-rolls-back-nodes.md).
- **Cause:** The driver reports the shutdown as `XAER_RMERR`, which Narayana takes for a heuristic rollback. Only another branch's successful commit turns that into a mixed outcome, and the node's `XAER_RMFAIL` does not.
- **Fix:** The client corrects the result of each branch's commit, in every resource (`SecondPhase`, `ReplayedXAResourceRecord`). A code without an outcome leaves the branch to recovery, which repeats the call. A rollback that does not [reverse the whole transaction](narayana-busy-database-branch-rolls-back-nodes.md) counts as a mixed outcome. In both cases the caller gets `HeuristicMixedException`. Cost: three private fields of `BasicAction` and one of `RecordTypeManager`, and a few allocations in each two-phase commit.
- **Options that lost:**
  - Presetting Narayana's heuristic decision to a commit, the first fix, worked only for a first participant that is not xalog's. For a node, it reported a clean reversal as mixed.
  - Reporting success after `XAER_RMERR`, as after `XAER_RMFAIL`: XA lets that code mean a rollback, so the success could be false.
  - Wrapping the resources would hide their serializability and class from Narayana, and the pools enlist them.
- **Test:** `JointOutageTest.callerGetsAMixedOutcomeIf...`, for both orders. `ErrorCodeTest` runs every code in four calls, beside four answers of another database, in six orders with a real node. Before the fix, its four tables had 198 to 462 violations each.
