# A forced removal does not force if the other voter has only just gone silent

Status: fixed
Scripts: removal/forced-removal-just-after-failure-does-not-force

- **Found by:** a model tester, on real processes.
- **Symptom:** the leader accepts an ordinary removal and steps down, and the store stays down.
- **Cause:** the command stopped forcing once a leader had accepted the request.
- **Fix:** it goes on until the member is no longer listed.
- **Test:** `a_removal_is_forced_although_the_leader_has_not_noticed_the_silence_yet` in `crates/xalog/tests/replication/membership.rs`.
