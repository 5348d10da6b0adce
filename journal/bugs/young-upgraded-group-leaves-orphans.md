# A restart soon after an upgrade leaves a JVM's orphans to an operator

Status: open
Rank: 3
Scripts: java13/young-upgraded-group-leaves-orphans, operator17/import-cannot-resume-after-upgrade

- **Found by:** a model tester, on real processes.
- **Symptom:** 0.2.0 has served a group for less than ten minutes. Soon after the upgrade, its members and a JVM are killed. Some branches on other stores keep their locks, because the sibling's "outcome may have expired". A store of 0.1.0 has the same interval. Nothing is lost. A killed import into such a store also refuses to resume after a restart, with status 4.
- **Cause:** Until `retention-clock` is first saved, after ten minutes, each start takes its own time for [the horizon of 0.1.0's outcomes](upgrade-hides-rollbacks.md).
- **Tried and undone:** Saving that property at the first tick in which the store serves. On real processes, `retained_age_ms` then survived a `kill -9` 3 s after the upgrade. But a model tester gave the first start a slow clock for 4 s. The saved horizon was then too early for good, and an expired commit looked rolled back. The time of one start is no proof of when 0.1.0 last served, so [only running time counts now](slow-clock-at-upgrade-proves-rollback.md). Left to try: save the running time more often while it is short.
- **Test:** `crates/xalog-engine/tests/engine/format.rs`, `a_restart_soon_after_an_upgrade_still_proves_the_rollback_of_a_later_branch`, is expected to fail.
