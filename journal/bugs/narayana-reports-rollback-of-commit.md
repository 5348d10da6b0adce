# Narayana throws `RollbackException` for a transaction that then commits

Status: open, in part
Scripts: java10/narayana-reports-rollback-of-commit

- **Found by:** a model tester, on real processes.
- **Symptom:** PostgreSQL has a fast shutdown during the second phase, and the transaction's node is down for longer than the request timeout, as in a reboot of their host. The caller gets `RollbackException`. The node's branch then commits, and PostgreSQL's stays prepared. Seen with pgjdbc 42.7.15, not with 42.7.11. With PostgreSQL enlisted first, it was a regression of [the fix of a reversed commit](narayana-busy-database-branch-rolls-back-nodes.md).
- **Cause:** The driver reports the shutdown as `XAER_RMERR`, which Narayana takes for a heuristic rollback. Only another branch's successful commit turns that into a mixed outcome, and the node's `XAER_RMFAIL` does not.
- **Fix:** If the first participant is not xalog's, `CommitReversal` presets Narayana's heuristic decision to a commit, and the caller gets `HeuristicMixedException`. It stays open with a node enlisted first. Presetting it there too passed this bug's test, but reported a mixed outcome when an operator's rollback of the first branch rolls back all of them, and failed `NarayanaTest.operatorRollbackOfTheFirstBranchRollsBackItsSibling`. Left to try: preset it only once a node's commit is deferred, or give Narayana `XAER_RMFAIL` for that code.
- **Test:** `JointOutageTest.callerGetsAMixedOutcomeIfTheDatabaseIsTheFirstParticipant`; `knownBugCallerGetsARollbackExceptionForABranchThatCommits` shows the rest. A stub returns PostgreSQL's error code.
