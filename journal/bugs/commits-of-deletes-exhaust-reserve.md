# On a full volume, commits of prepared deletes use up the reserve

Status: fixed
Scripts: protocol/commits-of-deletes-exhaust-reserve

- **Found by:** a model tester.
- **Symptom:** branches that deleted long absent keys prepared on a full volume. After their commits every delete got `STORAGE_FULL`, also after a restart.
- **Cause:** a branch without values could use the reserve unchecked. Its keys reach the index only at its commit, which cannot be refused, and the flush then did not fit beside the old checkpoint.
- **Fix:** [prepared branches count in the needs](checkpoint-exhausts-reserve-and-decisions-hang.md). A vote that deletes rows is admitted only if its two checkpoints leave room for a cleaning pass, or if all prepared branches together are below a quarter of a segment. That exception keeps small prepared deletes going when part of the reserve is lost. A branch with over 4 KiB of keys that deletes no existing row [frees nothing](outcomes-consume-the-reserve.md), and is refused earlier. The first version did so for any size, and refused the repetition of a single delete. The cost: a very large prepared delete may have to be split, or committed in one phase.
- **Test:** `crates/xalog-engine/tests/engine/reserve.rs`: `rows_can_be_deleted_after_the_commits_of_prepared_deletes_that_free_little`.
