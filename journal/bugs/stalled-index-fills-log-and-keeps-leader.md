# A leader whose `index/` volume stalls stays if its log's volume fills first

Status: open
Scripts: mirrors8/stalled-index-fills-log-and-keeps-leader

- **Found by:** a model tester who tested [the fix for that stall](stalled-index-volume-keeps-leader.md), on real processes.
- **Symptom:** the log's volume has less than about 240 MiB of room. Every value gets `STORAGE_FULL` until the stall ends or an operator runs `transfer-leadership`. Nothing is lost.
- **Cause:** no segment is removed without a checkpoint, so the volume refuses values before the backlog reaches the limit at which the leader steps down.
- **Tried:** nothing that ran. The age of the last checkpoint is no sign, because a quiet store writes none. Left to try: time the running checkpoint, from after its wait for the followers, and step down while values are refused for the leader's own volume. A simpler rule would depose leaders in a group whose volumes are all full.
- **Test:** `crates/xalog-simulation/src/group/directed_tests.rs`, `leader_whose_stalled_checkpoint_fills_its_volume_is_replaced`, which is expected to fail.
