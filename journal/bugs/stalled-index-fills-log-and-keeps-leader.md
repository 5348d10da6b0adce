# A leader whose `index/` volume stalls stays if its log's volume fills first

Status: fixed
Scripts: mirrors8/stalled-index-fills-log-and-keeps-leader

- **Found by:** a model tester who tested [the fix for that stall](stalled-index-volume-keeps-leader.md), on real processes.
- **Symptom:** the log's volume has less than about 240 MiB of room. Every value gets `STORAGE_FULL` until the stall ends or an operator runs `transfer-leadership`. Nothing is lost.
- **Cause:** no segment is removed without a checkpoint, so the volume refuses values before the backlog reaches the limit at which the leader steps down.
- **Fix:** a checkpoint also counts as overdue while it writes and work is refused for lack of space, so [the same doubling timeout](stalled-index-volume-keeps-leader.md) applies. Its time starts once its records are durable, and ends with each attempt, so volumes that are only full depose no leader. The task that measures the space counts likewise, because it writes to the reserve on `index/`, and only it wakes the checkpointer. The age of the last checkpoint is no sign, because a quiet store writes none.
- **Test:** `crates/xalog-simulation/src/group/directed_tests/full_volumes.rs`, `leader_with_a_stalled_checkpoint_is_replaced_while_all_volumes_are_full`, and `a_refusal_during_a_stalled_update_shows_a_blocked_disk` in `crates/xalog-engine/src/space/mod.rs`.
