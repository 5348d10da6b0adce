# After a crash, one damaged header makes every value of a large branch unreadable

Status: fixed
Scripts: core2/staged-seed-lost-in-crash

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** A crash within 500 ms of a staged batch, and later damage to its header: `DATA_CORRUPTED` for all its intact values.
- **Cause:** A regression of format 3. Only the writer copied the batch's random seed to the manifest, and that copy was not yet durable.
- **Fix:** A replay and a follower record the seed too. A checkpoint makes the manifest durable before a replay can skip the batch. A later test of the follower's part found that each snapshot erased the seeds of the batches after it; the follower now keeps them.
- **Test:** `crates/xalog-engine/tests/engine/misplaced_blocks.rs`, `a_staged_value_is_readable_without_the_header_of_its_batch`, and `crates/xalog-log/tests/log/follower.rs`, `a_follower_keeps_the_seed_of_a_staged_batch_that_is_later_than_a_snapshot`.
