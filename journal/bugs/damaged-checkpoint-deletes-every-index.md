# One damaged bit in the leader's checkpoint deleted the index of both followers

Status: fixed
Scripts: groups/damaged-checkpoint-deletes-every-index

- **Found by:** a model tester, on real processes.
- **Symptom:** the next snapshot had no index, so the followers deleted theirs, and the next failover read the whole log.
- **Cause:** a lost checkpoint looked like one that was never written.
- **Fix:** a routine snapshot is not sent then: the node writes a new checkpoint first. A catch-up still goes without an index, because the checkpoint may be waiting for that mirror, and the next routine snapshot supplies it.
- **Test:** `crates/xalog-simulation/tests/simulation/followers/damage.rs`, `a_damaged_checkpoint_of_the_leader_does_not_delete_the_index_of_its_follower`.
