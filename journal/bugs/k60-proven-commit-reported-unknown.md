# The caller gets `OutcomeUnknown` for a commit that the coordinator has proved

Status: fixed
Scripts: none (K60)

- **Found by:** the developers, in `xalog bench`.
- **Symptom:** A vote's response was lost, and another process committed the transaction. The owner learned that from its refused rollbacks, and still reported an unknown outcome.
- **Cause:** The call had no way to return a commit without that branch's results.
- **Fix:** It succeeds, and the results of that branch are empty, as after `commit_one_phase`. One place now handles every failure after the votes were requested. Cost: a caller that indexes the results must check their length. A coordinator that reaches no participant before its timeout has no proof, and still reports `OutcomeUnknown`.
- **Lost option:** a new error for "committed without results". Callers that treat every error as a failure would have gained nothing.
- **Test:** `crates/xalog-coordinator/tests/in_process/reported_outcomes.rs`, `proven_commit_returns_every_result_that_is_not_lost`.
