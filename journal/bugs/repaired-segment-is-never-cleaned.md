# A segment that the cleaner once found damaged was never cleaned again

Status: fixed
Scripts: mirrors/repaired-segment-is-never-cleaned

- **Found by:** a model tester, on real processes.
- **Symptom:** The cleaner met a damaged batch while the mirror was away. A later read repaired it, but `status` kept
  counting the segment and `clean --segment` failed until a restart.
- **Cause:** Nothing reset `Availability::Damaged`.
- **Fix:** A successful repair, each scrub of the segment and `clean --segment` reset it.
- **Test:** `xalog-engine/tests/engine/misplaced_blocks.rs`:
  `the_cleaner_leaves_a_segment_until_its_damaged_value_is_dead`, for the scrub and the command.
