# The scrub stops a replicated store if one segment is damaged on every copy

Status: fixed
Scripts: storage17/scrub-of-damaged-value-stops-the-store

- **Found by:** a model tester, on real processes. 0.2.0 behaves alike.
- **Symptom:** One bit of a value, even an overwritten one, is flipped on every copy. Once the followers' scrub reaches it, every request times out, including `clean --segment`, and a group may have no leader. The same happened if each copy was damaged in a different batch of one segment. Nothing is lost.
- **Cause:** `Replica::check_segment` marked the whole copy as damaged, so it no longer counted. The snapshot that would repair it is refused while the source's segment is damaged. The source could not repair its segment, because a damaged copy refused `ReadBatch`, or because no copy has the batch. Without a counting copy, no overwrite or cleaning finishes.
- **Fix:** For different batches. A damaged copy answers `ReadBatch` if that batch is intact. The node applies the same checks as to any other mirror's batch, repairs its segment, and sends it. The tester's script with `--distinct` then passed in 8 of 8 runs, 4 with a mirror and 4 with a group.
- **Second fix:** For a batch that is damaged on every copy. The follower [keeps counting, and requests its repair](../damage-by-batch.md).
- **Third fix:** A member that lacked such a batch refused its segment, and never caught up. It now accepts the batch once [every member has shown that it has no intact copy](../damage-by-batch.md#lost-batches). A member also keeps its known damage through a change of its role.
- **Test:** In `crates/xalog-simulation/tests/simulation/followers/damage.rs`, `a_store_commits_after_the_scrub_finds_a_segment_with_a_different_damaged_batch_on_each_copy`, `a_store_commits_after_the_scrub_finds_a_value_that_is_damaged_on_every_copy` and `a_damaged_leader_starts_if_a_live_value_of_the_same_segment_is_damaged_on_both_copies`; and `repair_requests.rs` beside it.
