# Fast writes fill a smaller mirror past the limit for deletes

Status: open
Scripts: clients4/rows-fill-the-mirror-past-the-delete-limit

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** In 6 of 63 attempts, eight writers left only 4 to 15 MiB on the only mirror's volume of 128 MiB. Every delete then got `STORAGE_FULL`, also after `clean` and a restart. Nothing is lost. 0.2.0 fills the mirror and stops altogether.
- **Cause:** Deletes are refused [before they fill the mirror](deletes-fill-the-mirror.md). By reading, values overshoot their limit because `renew_cleaning_budget` counts head segments that the mirror has not allocated.
- **Fix:** None yet. The limit stays, because a full mirror stops reads and decisions too. Left to try: the mirror reports its free space and the length of its segments together.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_space.rs`, `rows_can_be_deleted_while_the_only_mirror_has_a_few_free_segments`, expected to fail. It shows the effect, not the race.
