# After a backward step of its clock, a resumed import writes its rows again

Status: fixed
Scripts: followup/import-clock-step-rewrites-rows

- **Found by:** a model tester, on real processes.
- **Symptom:** the import resumed over expired outcomes, and overwrote 80 of 80 later updates.
- **Cause:** only the importer's wall clock told whether those outcomes could have expired.
- **Fix:** the store must also still have a witness for each connection: the outcome of the batch before the saved count. A run rolls that XID back before its first batch, so it always exists. The progress file is unchanged.
- **Cost:** one sync at each start. Under `--outcome-retention`, a run of 0.3.0 that was killed before it saved a batch of each connection cannot resume.
- **Test:** `an_import_does_not_resume_over_expired_outcomes_after_a_backward_step_of_its_clock` in `crates/xalog/tests/end_to_end/transfer/resumption.rs`.
