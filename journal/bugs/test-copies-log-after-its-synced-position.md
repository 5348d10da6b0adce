# The coordinator's tests sometimes restore a decision log that ends before its synced position

Status: fixed
Scripts: none

- **Found by:** one run of `old_log_keeps_the_outcomes_of_a_run_whose_unanswered_endpoint_is_omitted` on a busy machine.
- **Symptom:** The restored log was refused with "synced batch is damaged or missing".
- **Cause:** The tests' `copy_directory` copies a growing log. It could take a segment first and [`synced`](../synced-position.md) afterwards, which no crash or volume snapshot leaves.
- **Fix:** It copies `synced` first, as it does the manifest.
- **Test:** The tests that use it. The race was not forced.
