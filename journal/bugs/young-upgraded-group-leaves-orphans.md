# A restart soon after an upgrade leaves a JVM's orphans to an operator

Status: fixed
Scripts: java13/young-upgraded-group-leaves-orphans, operator17/import-cannot-resume-after-upgrade

- **Found by:** a model tester, on real processes.
- **Symptom:** 0.2.0 has served a group for less than ten minutes. Soon after the upgrade, its members and a JVM are killed. Some branches on other stores keep their locks, because the sibling's "outcome may have expired". A store of 0.1.0 has the same interval. Nothing is lost. A killed import into such a store also refuses to resume after a restart, with status 4.
- **Cause:** Until `retention-clock` is first saved, after ten minutes, each start takes its own time for [the horizon of 0.1.0's outcomes](upgrade-hides-rollbacks.md).
- **Tried and undone:** Saving that property at the first tick in which the store serves. On real processes, `retained_age_ms` then survived a `kill -9` 3 s after the upgrade. But a model tester gave the first start a slow clock for 4 s. The saved horizon was then too early for good, and an expired commit looked rolled back. The time of one start is no proof of when 0.1.0 last served, so [only running time counts now](slow-clock-at-upgrade-proves-rollback.md).
- **Fix:** Such a store saves its running time whenever that has grown by an eighth, at most once a second. The retained age is still at most that time, so a slow clock proves nothing. On a real node that was killed 8 s after its upgrade from 0.1.0, `retained_age_ms` was 98 after the restart, and is now 7,065. The testers' scripts are not kept, and were not rerun. A vote that is older than the store's whole running time stays in doubt, as without a restart; see [the orphans that need an operator](some-orphans-need-an-operator.md).
- **Cost:** About 60 more writes of the manifest, in the first 80 minutes.
- **Test:** `crates/xalog-engine/tests/engine/format.rs`, `a_restart_soon_after_an_upgrade_still_proves_the_rollback_of_a_later_branch`.
