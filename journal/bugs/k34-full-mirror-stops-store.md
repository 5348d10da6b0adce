# A mirrored store stays down while its only mirror's volume is full

Status: fixed
Scripts: none (K34)

- **Found by:** a model's reasoning in [the design](../mirror-space.md); reproduced on the simulated disk.
- **Symptom:** every request waits until an operator frees space on the mirror.
- **Cause:** the node admitted work by its own volume alone, and a mirror has no reserve.
- **First fix:** the node refused values by the space that each snapshot reported. That covered only the store's own growth, and [not always](deletes-fill-the-mirror.md). The least space of all mirrors was rejected: one full mirror would then stop a store that has another.
- **Fix:** each mirror keeps [a reserve of the node's size](../mirror-space.md#a-smaller-or-a-filled-volume), and a large branch needs room there too. It costs that space on each mirror, and one call a second. [Another process can still take a reserve](k28-another-process-takes-the-reserve.md).
- **Test:** `crates/xalog-simulation/tests/simulation/followers/space.rs`: `values_are_refused_before_the_smaller_volume_of_the_only_follower_is_full`, `rows_can_be_deleted_after_another_process_has_filled_the_only_follower`.
