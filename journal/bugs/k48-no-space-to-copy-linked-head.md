# A node stops if it has no space to copy a hard-linked head segment

Status: fixed
Scripts: none (K48)

- **Found by:** a model's reasoning in [the design](../hard-links.md); reproduced on ext4.
- **Symptom:** after `cp -al`, a node whose volume is full and whose reserve is used up exits at its next write. Nothing is lost.
- **Cause:** the copy's `ENOSPC` counts as a failed write of the log. A start also dropped a reserve that had a second link, although it had no room for another.
- **Fix:** A start keeps the shared reserve in that case; shortening it frees its blocks all the same. The writer thread waits for the space, logs why, and continues by itself. An inline sync must not wait, so it hands its batch to that thread. Decisions wait meanwhile, since writing in place would change the other copy. No test covers a power loss during the copy.
- **Test:** `crates/xalog/tests/scenarios/full_volume.rs`: `a_store_with_a_hard_linked_copy_starts_on_a_full_volume`, `a_node_without_a_reserve_waits_for_the_space_to_copy_a_hard_linked_head`.
