# A restart soon after an upgrade leaves a JVM's orphans to an operator

Status: fixed
Scripts: java13/young-upgraded-group-leaves-orphans

- **Found by:** a model tester, on real processes.
- **Symptom:** 0.2.0 has served a group for less than ten minutes. Soon after the upgrade, its members and a JVM are killed. Some branches on other stores keep their locks, because the sibling's "outcome may have expired". A store of 0.1.0 has the same interval. Nothing is lost.
- **Cause:** Until `retention-clock` is first saved, after ten minutes, each start takes its own time for [the horizon of 0.1.0's outcomes](upgrade-hides-rollbacks.md).
- **Fix:** An upgraded store saves that property at the first tick of the monitor in which it serves. Its offset is the one that was saved after ten minutes before. A crash before that tick still moves the horizon, which is safe. Cost: one write of the manifest.
- **Test:** `crates/xalog-engine/tests/engine/format.rs`, `a_restart_soon_after_an_upgrade_still_proves_the_rollback_of_a_later_branch`. It fails without the fix. On real processes, `retained_age_ms` of a rollback did not fall after a `kill -9` 3 s after the upgrade: of a store of 0.1.0, of all members of a group of 0.2.0, and of its leader. The case with a JVM was not rerun.
