# A release of a gap discards an outcome whose ID is a prefix of the gap's end

Status: fixed
Scripts: record/gap-release-discards-outcome

- **Found by:** a model tester, on real processes.
- **Symptom:** the repeated `Commit` of `booking-1` got `OUTCOME_RELEASED` after a release from `booking-10` with `gap_start_id`.
- **Cause:** the node scanned the index between two transaction keys, but an outcome's key continues with the branch qualifier, and sorted after the gap.
- **Fix:** it also looks up each proper prefix of the gap's end that lies in the gap: at most 64 short scans for each gap.
- **Test:** `gap_with_an_id_that_is_a_prefix_of_its_end_is_not_released` in `crates/xalog-engine/tests/engine/epoch_gaps.rs`.
