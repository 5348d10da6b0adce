# A member that could not open new connections won an election over its open ones, and the store stopped

Status: fixed
Scripts: followup/leader-without-new-connections-stays

- **Found by:** a model tester, on real processes.
- **Symptom:** It stayed the leader with both followers `unreachable`, until it was killed.
- **Cause and fix:** Those of [a leader without appends](leader-without-appends-stays.md). The wait also counts before the first session. The script's outage is 6.2 s.
- **Test:** `a_leader_whose_sessions_fail_is_replaced_once_despite_its_priority` in `crates/xalog-replication/src/control/tests/leader_choice.rs`, which failed without the fix.
