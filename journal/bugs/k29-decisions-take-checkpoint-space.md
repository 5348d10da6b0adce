# Single decisions can take the checkpoint's space when the cleaner is slow

Status: fixed
Scripts: none (K29)

- **Found by:** a model's reasoning in [the design](../full-volume.md); reproduced on the simulated disk by stalling the cleaner for 90 s.
- **Symptom:** each single decision takes a block. With a slow cleaner they took the whole reserve, and the node deadlocked.
- **Cause:** decisions waited for at most 1 s before the log's last segment.
- **Fix:** where one more segment would leave too little for a pass and its checkpoint, they wait until there is a spare segment. They go on only if waiting cannot help: the cleaner has nothing to free, or background work fails for lack of space. The cost: on a full volume, a stalled cleaner stalls decisions. A stalled cleaner can still let the volume fill, which only refuses values.
- **Test:** `crates/xalog-engine/tests/engine/reserve.rs`: `single_decisions_wait_for_a_slow_cleaner_and_leave_the_space_of_its_checkpoint`.
