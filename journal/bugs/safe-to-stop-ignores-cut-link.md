# `--safe-to-stop` permits stopping the only member that reaches both others

Status: fixed
Scripts: groups/safe-to-stop-ignores-cut-link

- **Found by:** a model tester, on real processes.
- **Symptom:** with one link of three voters cut, the store stops after a permitted stop.
- **Cause:** only the asked member's own links counted.
- **Fix:** the quorum must reach the leader, or a possible successor if the leader is asked. Heartbeats already list the silent members. A leader also makes no handover for slowness or damage meanwhile.
- **Test:** `a_member_is_safe_to_stop_only_by_later_answers_of_voters_that_reach_each_other` in `crates/xalog-replication/src/control/tests.rs`.
