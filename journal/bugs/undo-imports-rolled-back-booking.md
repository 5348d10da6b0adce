# "Undoing bad writes" imports one half of a one-sync booking that production has rolled back

Status: fixed
Scripts: runbooks/undo-imports-rolled-back-booking

- **Found by:** a model tester, on real processes.
- **Symptom:** At the plan's time, a one-sync transaction had all of its votes. Its owner rolled it back 0.5 s later, after a request timeout. The side copy committed it, no change feed showed the difference, and the runbook's import wrote one of its rows to production.
- **Cause:** The planner saw rollbacks only up to the round's horizon.
- **Fix:** For a transaction that only its votes commit, the planner reads on to its archived decision, and follows a rollback. No commit of it can have been reported, so that is right for a replacement of the fleet too. [Without an archived decision](copy-commits-undecided-booking.md), only a replacement commits.
- **Cost:** The plan reads a few more rounds, or a store's remaining ones if the branch was never decided. A gap or damage ends that search, and fails no plan.
- **Test:** `a_plan_follows_the_later_decision_of_a_one_sync_transaction_that_has_all_of_its_votes` in `replication/archive/restore.rs`.
