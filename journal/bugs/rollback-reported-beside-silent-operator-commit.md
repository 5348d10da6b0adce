# A one-sync commit reports a rollback over an operator's commit on a store that stays silent

Status: open
Rank: 2
Scripts: none

- **Found by:** a model, by reading, while it fixed the related case.
- **Symptom:** [The fix](rollback-reported-after-operator-commit.md) waits a bounded time for the rollbacks. If the store with the operator's commit answers later, the caller still gets `RollbackException`.
- **Tried:** nothing yet.
- **Test:** none.
