# `xalog rollback` of one branch splits a one-sync transaction

Status: fixed
Scripts: known/known-k14-resolver-commits-after-operator-rollback (K14)

- **Found by:** a model tester.
- **Symptom:** An operator rolled back one vote of a dead coordinator's marked transaction, and a resolver committed the others. `resolve --watch` printed no error for that, nor for a node that was down.
- **Cause:** A resolver must count the vote, because the caller may have been told of a commit. The command did not look at the branch, and only servers installed a logger.
- **Fix:** `xalog rollback` refuses such a vote unless given `--accept-split-risk`. For a branch that has not voted it sends `UNLESS_VOTED`, so a vote that arrives meanwhile stays. `resolve --watch` logs warnings.
- **Test:** `crates/xalog/tests/coordinator/operator.rs`, `rollback_refuses_a_vote_of_a_one_sync_transaction_unless_the_risk_is_accepted` and `watcher_reports_a_node_that_is_down`.
