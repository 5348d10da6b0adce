# A healthy follower discards its copy under load, and one failure then stops the group

Status: open, in part
Scripts: core7/healthy-follower-discards-its-copy

- **Found by:** a model tester, on real processes.
- **Symptom:** On equal volumes that are about 80% live, fast overwrites make a follower discard its copy. If the leader fails before that copy is whole again, the group waits for the leader. Nothing is lost.
- **Cause:** A follower whose snapshots were late refused batches at half of its free space. The leader went on with the other follower, and the catch-up then fitted only without the old copy.
- **Fix:** Only a store's only mirror refuses batches early. [The node limits itself](../mirror-space.md#a-smaller-or-a-filled-volume) by each current mirror that has about as much space as the best one, so near a full volume it waits for the later snapshot. It also broke its pins when only the mirrors lacked space, which failed the snapshot that it waited for. Without the limit, the script failed 2 of 4 runs; with it, 0 of 4. Waiting for every current mirror lost: the simulation showed one filled mirror refusing values that the other could take.
- **Still open:** A follower whose snapshots are much later than the other's still fills up, because a leader whose own volume is full breaks the pin of that snapshot, and then leaves the follower behind.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_space.rs`: `late_snapshots_interrupt_neither_of_two_mirrors`, and the expected failure `a_mirror_with_slower_snapshots_than_the_other_keeps_its_copy`.
