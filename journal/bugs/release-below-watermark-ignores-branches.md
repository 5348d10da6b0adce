# Below the watermark, `ReleaseOutcomes` ignores open branches

Status: fixed
Scripts: record/release-below-watermark-ignores-branches

- **Found by:** a model tester, on real processes.
- **Symptom:** a release succeeded over a prepared branch, and an active branch in its range committed afterwards.
- **Cause:** the node skipped a range that was covered already. The watermark is stored as a range, but may contain open branches.
- **Fix:** only a released range is skipped. Below the watermark, the node refuses a prepared or heuristic branch and rolls back the active ones, without logging a range.
- **Test:** `release_below_the_watermark_refuses_a_vote_and_rolls_back_an_active_branch` in `crates/xalog-engine/tests/engine/expiry_threshold.rs`.
