# `--safe-to-stop` counts a follower whose process has exited

Status: fixed
Scripts: groups/safe-to-stop-counts-stopped-member

- **Found by:** a model tester, on real processes.
- **Symptom:** directly after one follower of three has stopped, the other is safe to stop.
- **Cause:** the answer came from the last heartbeats.
- **Fix:** the member sends heartbeats for each question, and counts only their answers.
- **Options that lost:** a stop notice alone covers no crash or power loss.
- **Cost:** `GetStatus` of a member that is safe to stop takes one round trip to the others, and up to 0.4 s just after one has gone silent.
- **Test:** `a_member_is_safe_to_stop_only_by_later_answers_of_voters_that_reach_each_other` in `crates/xalog-replication/src/control/tests.rs`.
