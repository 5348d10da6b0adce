# A branch is rolled back although its sibling on the same store had committed

Status: fixed

- **Found by:** the model of the restore's planner, at seed 129.
- **Symptom:** with `--outcome-retention`, a foreign transaction had two branches on one store. One was committed and its outcome had expired, and the other was in doubt. If every other store showed a branch too, `xalog transaction` advised a rollback, and a fleet restore applied it.
- **Cause:** only a store without any branch was suspected of having discarded one.
- **Fix:** without a list of participants, an unproven rollback becomes unknown if any store may have discarded an outcome. Cost: `--commit` or `--rollback` for a vote that is older than that store's retained outcomes.
- **Test:** the case `prepared expired` in `assessment.rs`, and `restore-expired-sibling-ignored.patch`.
