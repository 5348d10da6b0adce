# `remove-member` succeeds on a leader that has just been cut off

Status: fixed
Scripts: groups/removal-on-cut-off-leader-is-forgotten

- **Found by:** a model tester, on real processes.
- **Symptom:** the successor has never heard of the removal.
- **Cause:** the command ended once the leader alone had stored it.
- **Fix:** a list of members says whether a write quorum has its version, and every change waits for that. A leader of 0.3.0 does not say so, and is believed as before.
- **Test:** `a_removal_that_only_the_leader_has_stored_is_not_on_a_quorum` in `crates/xalog-replication/src/control/tests.rs`.
