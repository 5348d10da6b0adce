# A fleet restore that is killed twice does not resume

Status: fixed
Scripts: operator4/twice-interrupted-fleet-restore-is-refused

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** If the first kill falls in the last step, a third run says "use another directory". Nothing is lost. 0.2.0 has it too.
- **Cause:** `find_earlier_copy` takes the second run's incarnation for proof that the store has served.
- **Fix:** A repetition that finds its decisions recorded opens no engine, and so starts no incarnation. Skipping the check in the role `Restored` lost: the restored backup of a store that has served since the same cut has that role and the same properties.
- **Test:** `crates/xalog-backup/src/backup/tests.rs`, `a_fleet_restore_that_is_killed_twice_resumes`.
