# Under Atomikos, a refused vote rolls back the other branch of a duplicate XID, or is reported as heuristic

Status: fixed
Scripts: none (the Java part of K65)

- **Found by:** the developers, when a stricter retry rule failed a test.
- **Symptom:** With a node down, `commit()` waited for the request timeout and threw `HeuristicMixedException` for a certain rollback. If another JVM had used the XID, the rollback reached that JVM's branch, even a prepared one.
- **Cause:** The client assumed that no manager calls `rollback` after `XA_RB*`, and sent it as the decision of an unknown branch. Atomikos does call it.
- **Fix:** The resource remembers the XID, and answers that call itself. `start` still makes no request: the node refuses a duplicate at its first operation, which then has no effect. Java resends no `Execute`, except after `NOT_LEADER`.
- **Test:** `ConnectionFaultTest.rollbackAfterARefusedVoteNeedsNoNode` and `rollbackOfADuplicateXidLeavesTheOriginalBranch`.
