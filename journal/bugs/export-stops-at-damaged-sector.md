# The runbook's export cannot finish after a bad sector

Status: fixed
Scripts: operator7/export-stops-at-damaged-sector

- **Found by:** a model tester, on real processes.
- **Symptom:** A sector takes both the metadata of a record and the values beside it. `export` stopped at the first such value, and advised a repetition that failed in the same way.
- **Cause:** The runbook lacked the step that replaces those values, and the advice had no case for `DATA_CORRUPTED`.
- **Fix:** Both name that step. An export still skips no row, because its file would then look complete.
- **Test:** `crates/xalog/tests/end_to_end/backup/damage.rs`, `an_export_that_meets_a_damaged_value_names_the_step_that_lets_it_resume`.
