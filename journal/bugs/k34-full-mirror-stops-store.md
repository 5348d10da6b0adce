# A mirrored store stays down while its only mirror's volume is full

Status: open
Scripts: none (K34)

- **Found by:** a model's reasoning in [the design](../mirror-space.md); reproduced on the simulated disk.
- **Symptom:** every request waits until an operator frees space on the mirror.
- **Cause:** the node admitted work by its own volume alone, and a mirror has no reserve.
- **Fix:** only for a volume that the store's own growth fills, such as a smaller one, and [not always](deletes-fill-the-mirror.md). Each snapshot tells the node how many bytes of segments the mirror can hold. The node refuses values once the mirror with the most space has less than the reserve and a quarter of the headroom, and cleans by that figure too. The least space of all mirrors was rejected: one full mirror would then stop a store that has another.
  The store still waits if another process takes the rest of the volume at once, and it may if one large branch does not fit. A whole reserve on each mirror would cover the first, but its size would have to follow the node's, and the rules for discarding a copy would have to count it. That was not built.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_space.rs`: `values_are_refused_before_the_smaller_volume_of_the_only_mirror_is_full`, and the expected failure `rows_can_be_deleted_after_another_process_has_filled_the_only_mirror`. The mirrored simulation now accepts `STORAGE_FULL`, only from its filling of a mirror's volume until 5 s after the round's faults.
