# Narayana reverses a logged commit when PostgreSQL answers that its branch is busy

Status: open, in part
Scripts: java9/narayana-busy-database-branch-rolls-back-nodes

- **Found by:** a model tester.
- **Symptom:** PostgreSQL is enlisted first, and the JVM is killed and restarts during a slow `COMMIT PREPARED`. Recovery rolls back the other branches, and PostgreSQL commits.
- **Cause:** the driver reports the busy branch as `XAER_RMERR`, which Narayana takes for a heuristic rollback. If the first participant reports one, Narayana rolls back the rest. The record always says that no participant has been called yet. The committing thread does the same, and logs no reversal first, so a later replay would commit any branch that missed its rollback.
- **Fix:** the object store sets `pastFirstParticipant` in each record that it returns, and by reflection in a running transaction whose first participant is not a xalog node. This covers every resource, which a check in xalog's `rollback` would not. Cost: Narayana never retries the branch that gave the error, so an operator commits it if it is still prepared, and its record stays. If it had really rolled back, the outcome is now mixed, and reported as such.
- **Kept:** a running transaction is still reversed, with a `RollbackException`, if an operator has rolled back its first branch on a xalog node. A crash or an unreachable resource during that reversal can leave the operator's decision mixed.
- **Open bugs with the same error code:** [a commit that is never repeated](narayana-auto-commit-off-blocks-recovery.md), [a false `RollbackException`](narayana-reports-rollback-of-commit.md), which this fix extended to PostgreSQL as the first participant, and [a failed rollback](narayana-failed-rollback-stays-in-doubt.md).
- **Test:** `CommitReversalTest`.
