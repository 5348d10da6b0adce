# Scans that wait for a branch in doubt keep megabytes that no limit counts

Status: fixed
Scripts: storage/waiting-scans-keep-uncounted-plans

- **Found by:** a model tester, on real processes.
- **Symptom:** 400 scans of 70,000 small rows that waited for one prepared key took over 2,300 MiB.
- **Cause:** a scan kept its plan during the wait, and was first charged afterwards, for its response bytes only. A small row takes ten times those in a plan, and four times in a result.
- **Fix:** [a plan is charged page by page, and dropped before any wait for a lock](../request-memory.md#scans), in snapshots too. The rows that a request keeps for its response count with their real size, in the branch memory and among unread responses.
- **Cost:** a scan plans again after each wait, which it already did if the holder committed. A stream may hold fewer unread responses of many small rows.
- **Test:** `large_scans_that_wait_for_a_branch_in_doubt_stay_within_the_sizing_rule` in `crates/xalog/tests/scenarios/request_memory.rs`, and `the_rows_and_keys_of_a_waiting_read_stay_charged` in `crates/xalog-engine/tests/engine/request_memory.rs`.
