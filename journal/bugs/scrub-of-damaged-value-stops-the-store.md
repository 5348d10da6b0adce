# The scrub stops a replicated store if one segment is damaged on every copy

Status: open, in part
Scripts: storage17/scrub-of-damaged-value-stops-the-store

- **Found by:** a model tester, on real processes. 0.2.0 behaves alike.
- **Symptom:** One bit of a value, even an overwritten one, is flipped on every copy. Once the followers' scrub reaches it, every request times out, including `clean --segment`, and a group may have no leader. The same happened if each copy was damaged in a different batch of one segment. Nothing is lost.
- **Cause:** `Replica::check_segment` marks the whole copy as damaged, so it no longer counts. The snapshot that would repair it is refused while the source's segment is damaged. The source could not repair its segment, because a damaged copy refused `ReadBatch`, or because no copy has the batch. Without a counting copy, no overwrite or cleaning finishes.
- **Fix:** For different batches. A damaged copy answers `ReadBatch` if that batch is intact. The node applies the same checks as to any other mirror's batch, repairs its segment, and sends it. The rules for counting, admission and elections are unchanged. The tester's script with `--distinct` then passed in 8 of 8 runs, 4 with a mirror and 4 with a group.
- **Still open:** A batch that is damaged on every copy. The script still shows the outage with that fix, for a mirror and for a group. Two options were rejected without an implementation, because both let a copy with known damage count: a scrub that tolerates damaged values, and a snapshot that accepts the source's damaged segment. The first also removes the only trigger for the repair of a follower. Left to try: a follower that reports the batch and stays counting only once the source has shown that it lacks the same batch.
- **Workaround:** [The runbook's procedure](../../docs/runbook.md#a-value-that-is-damaged-on-every-copy) worked on real processes for a mirror and for a group, with live and dead values, and in the segment that the node appends to. The stores had under 100 MiB. Afterwards the next scrub passed, every row was correct, and `backup` and `verify` succeeded. Damage to [a value and its checksum](damaged-value-on-every-copy-blocks-backups.md) needed the steps without followers.
- **Test:** In `crates/xalog-simulation/tests/simulation/followers/damage.rs`, `a_store_commits_after_the_scrub_finds_a_segment_with_a_different_damaged_batch_on_each_copy`, and the expected failure `a_store_commits_after_the_scrub_finds_a_value_that_is_damaged_on_every_copy`.
