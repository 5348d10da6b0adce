# A copy of a member's directory deposed the live leader

Status: fixed
Scripts: groups/copied-directories-depose-leader

- **Found by:** a model tester, on real processes.
- **Symptom:** copies that were started elsewhere caused about seven elections a second in the original group.
- **Cause:** a heartbeat was attributed by its directory ID, so a copy's said that the leader had stepped down.
- **Fix:** while a member answers at its address, heartbeats of another process with its ID are ignored. A restarted member is recognized by its next reply. Heartbeats only start elections, so `failover.pml` is unchanged.
- **Test:** `crates/xalog-replication/src/group/election.rs`, `a_copy_of_the_leaders_directory_does_not_depose_it`.
