# A node stops if it has no space to copy a hard-linked head segment

Status: open
Scripts: none (K48)

- **Found by:** a model's reasoning in [the design](../hard-links.md); reproduced on ext4.
- **Symptom:** after `cp -al`, a node whose volume is full and whose reserve is used up exits at its next write. Nothing is lost.
- **Cause:** the copy's `ENOSPC` counts as a failed write of the log. A start also dropped a reserve that had a second link, although it had no room for another.
- **Fix:** only for the start, which now keeps the shared reserve in that case; shortening it frees its blocks all the same. The writer should wait instead of exiting, but the copy can run in an inline sync, which must not wait and cannot put its batch back. No test covers a power loss during the copy.
- **Test:** `crates/xalog/tests/scenarios/full_volume.rs`: `a_store_with_a_hard_linked_copy_starts_on_a_full_volume`, and the expected failure `a_node_without_a_reserve_waits_for_the_space_to_copy_a_hard_linked_head`.
