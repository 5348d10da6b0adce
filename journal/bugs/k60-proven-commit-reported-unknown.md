# The caller gets `OutcomeUnknown` for a commit that the coordinator has proved, if a node's first response is lost

Status: open, in part
Rank: 4
Scripts: none (K60)

- **Found by:** the developers, in `xalog bench`.
- **Symptom:** A vote's response was lost, and another process committed the transaction. The owner learned that from its refused rollbacks, and still reported an unknown outcome.
- **Cause:** The call had no way to return a commit without that branch's results.
- **Fix:** the call succeeds if the lost results are empty anyway, as those of a put. Otherwise it returns the new `ResultsLost`, whose `is_committed()` is true. One place now handles every failure after the votes were requested. A coordinator that reaches no participant before its timeout has no proof, and still reports `OutcomeUnknown`.
- **Wrong guess:** the first fix always succeeded, with no results for that branch, as `commit_one_phase` does. A tester's load program indexes the results and would have panicked, and one that sums them would have got a wrong sum.
- **Open again:** If the lost request was the branch's first, the commit may be that of [a copy from a memory image](cloned-coordinator-repeats-xids.md), so the call returns `OutcomeUnknown`. A wrong success is worse. The error's `is_xid_committed()` is true, which proves the commit to a process that is never copied. The load generator of `xalog bench` and `xalog storm` relies on that, because it ends at any other unknown outcome. With a node killed and the bench paused while a watcher resolved its bookings, the bench failed at the second restart without that, and passed its audit after six with it.
- **Test:** `crates/xalog-coordinator/tests/in_process/reported_outcomes.rs`, `proven_commit_is_reported_as_one_although_a_response_is_lost`. `proven_commit_is_reported_as_one_although_the_first_response_is_lost` is expected to fail.
