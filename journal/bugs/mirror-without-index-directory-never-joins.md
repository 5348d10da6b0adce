# A copy whose `index/` is missing receives no batch

Status: fixed
Scripts: mirrors8/missing-index-directory-blocks-follower

- **Found by:** a model, in the chaos test, as a regression of [the mirrors' reports](../mirror-space.md#a-smaller-or-a-filled-volume).
- **Symptom:** Every session with that copy ended at once. With both followers so, the group never served.
- **Cause:** The report failed to list the tables, and a session needed a report.
- **Fix:** Tables that cannot be listed count as absent, which lowers the estimate. A failed report ends no session.
- **Test:** `crates/xalog/tests/mirror.rs`, `a_follower_without_its_index_directory_confirms_batches`.
