# Narayana reverses a logged commit when PostgreSQL answers that its branch is busy

Status: fixed
Scripts: java9/narayana-busy-database-branch-rolls-back-nodes

- **Found by:** a model tester.
- **Symptom:** PostgreSQL is enlisted first, and the JVM is killed and restarts during a slow `COMMIT PREPARED`. Recovery rolls back the other branches, and PostgreSQL commits.
- **Cause:** the driver reports the busy branch as `XAER_RMERR`, which Narayana takes for a heuristic rollback. If the first participant reports one, Narayana rolls back the rest. The record always says that no participant has been called yet. The committing thread does the same, and logs no reversal first, so a later replay would commit any branch that missed its rollback.
- **Fix:** `XAER_RMERR` [no longer counts as a rollback](narayana-reports-rollback-of-commit.md), and a replay never reverses, because it cannot know which branches have committed. A running transaction still does if its first branch reports `XA_HEURRB` or `XA_RB*`, as after an operator's rollback, because that keeps it atomic. The client first removes the record durably, so recovery finishes a reversal that a crash or an outage interrupts. If the removal fails, or a last resource has already committed, the others commit, and the outcome is reported as mixed. Cost: one sync in each reversal, and a record that stays if the busy branch commits by itself.
- **The first fix** set `pastFirstParticipant` in each loaded record, and in running transactions that did not start with a node. It never repeated the failed commit, and left the reversal unlogged. Narayana's reversal also discards the results of its rollbacks, so the caller got `RollbackException` although an operator had committed another branch.
- **Test:** `CommitReversalTest`, `ErrorCodeTest`.
