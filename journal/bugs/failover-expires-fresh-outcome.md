# After two changes of leader, a fresh outcome expires at once

Status: fixed
Scripts: followup/failover-expires-fresh-outcome

- **Found by:** a model tester, on real processes.
- **Symptom:** 0.1 s after a commit, its repetition got `UNKNOWN_XID`, and its rollback succeeded as a proven one.
- **Cause:** the retention clock's state travels in the manifest. A successor stamped a decision by an old state, and its predecessor returned with a newer one, from a clock that was ahead.
- **Fix:** a member that lacks its predecessor's manifest also lacks its checkpoints, so those decisions are in the tail that it replays. A replicated store lowers its expiry offset to the tail's lowest timestamp, and starts a new period. After a rebuild, nothing expires for one period. No format changes.
- **Options that lost:** the state as a log record needs format 5, and makes idle stores write. Pausing expiry after each unknown incarnation would stop it for good under monthly rolling restarts.
- **Cost:** a failover delays expiry by the age of the tail. While leaders change within every period, expiry does not catch up with the group's downtime.
- **Test:** `an_outcome_that_a_member_with_an_older_clock_state_has_decided_gets_the_whole_retention` in `crates/xalog-engine/tests/engine/retention.rs`.
