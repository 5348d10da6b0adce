# A leader whose `index/` volume stalled was never replaced

Status: fixed
Scripts: groups/stalled-index-volume-keeps-leader

- **Found by:** a model tester, on real processes.
- **Symptom:** `index/` is on its own volume, which stalls under load. Once the checkpoint was overdue, every new branch got `OVERLOADED` until the stall ended or an operator ran `transfer-leadership`. Nothing was lost.
- **Cause:** only the log's progress could depose a leader.
- **Fix:** a leader steps down after 10 s in which an overdue checkpoint admits no branch, if the followers are a quorum and its volume is not full. The timeout doubles each time, for the life of the process. With a fixed one, a checkpoint that takes longer on every member would never finish. A probe of the followers' volumes would say little, since their writes to `index/` are small. The cost: a group whose disks are all that slow has a few elections, which roll back active branches.
- **Test:** `crates/xalog-simulation/src/group/directed_tests.rs`, `leader_whose_checkpoints_stall_is_replaced`, and `the_timeout_of_an_overdue_checkpoint_doubles` in `election.rs`.
