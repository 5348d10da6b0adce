# A slow clock at an upgrade makes an expired commit look rolled back

Status: fixed
Scripts: core15/slow-clock-at-upgrade-proves-rollback

- **Found by:** a model tester, on real processes.
- **Symptom:** 0.1.0 has expired a commit's outcome. The first start after the upgrade has a clock that is one day behind, and the next has the right one. `Rollback` of that XID then has a `retained_age_ms` of a day, which proves that it never committed.
- **Cause:** The wall clock of the first start is saved as the time until which 0.1.0 may have expired outcomes. [An undone change](young-upgraded-group-leaves-orphans.md) saved it at once, but a clock that stayed slow for ten minutes had the same effect.
- **Fix:** Unless the store is known never to have run under 0.1.0, `retained_age_ms` is at most its running time under later releases, which no wall clock affects. The horizon of `GetTransaction` has the same bound. Cost: on such a store, a missing outcome proves nothing about a branch that is older than that running time, as after a long stop soon after the upgrade. A restart loses up to an eighth of it, and at most ten minutes.
- **Limit:** A lookup in a backup's files has no current time, so a fleet backup [adds the running node's horizon](fleet-backup-trusts-slow-upgrade-clock.md).
- **Test:** `a_slow_clock_at_an_upgrade_does_not_prove_the_rollback_of_an_earlier_branch` in `crates/xalog-engine/tests/engine/format.rs`.
