# Different damaged batches of one segment on the node and its mirror prevent the start

Status: open, in part
Rank: 3
Scripts: core19/distinct-damage-blocks-start, storage20/scrubbed-mirror-blocks-repair

- **Found by:** a model tester, on real processes. 0.2.0 has it too.
- **Symptom:** The node's log does not open, and its only mirror has a damaged value in another batch of the same segment. Each start exits with 8, although every batch is intact on one copy. Nothing is lost.
- **Cause:** A starting node fetches whole segments, and refused one with any damaged batch.
- **Fix:** It replaces a damaged batch of the received file with its own, if that is intact and has the same header. An incarnation writes each location once, so the two are the same batch. The whole file is then checked again, and the mirror's scrub leads to the repair of the mirror. The tester's script passes.
- **Second fix:** A follower that has found a damaged value [keeps its vote](../damage-by-batch.md), so the other member starts from it.
- **Third fix:** If a header or a record after the checkpoint was damaged on too many copies, no quorum had a tip, and the group elected nobody. A member without a tip or a leader now asks the others for its first damaged batch, every 2 s. It accepts one only if its own header of that batch, or else of the next, has the same incarnation: a deposed leader may have another batch there. It then opens its log as after a restart, so it is not admitted, and no rule of the election changes.
- **Fourth fix:** That repair stopped at a batch that no member has intact. It now passes one of which only values are damaged, as a replay does (`a_group_elects_although_a_value_before_the_other_damage_is_lost_on_every_copy`).
- **Still open:** Nothing identifies a batch if its header and the next one are both damaged, or if the next is missing or of a later incarnation. The repair also replaces no missing file.
- **Option that lost, not built:** Accepting the damaged segment would overwrite the only intact copy of that batch.
- **Test:** In `crates/xalog-simulation/tests/simulation/followers/damage.rs`, on a group of two, `a_leader_starts_if_each_copy_of_a_segment_has_a_different_damaged_batch`, `a_leader_starts_if_each_copy_of_a_segment_has_a_different_damaged_header` and `a_damaged_leader_starts_after_its_only_follower_has_found_a_different_damaged_batch`. In `crates/xalog-simulation/src/group/directed_tests/damage.rs`, `a_group_elects_if_each_copy_has_other_damage_after_its_checkpoint` and `a_damaged_member_takes_no_batch_of_another_incarnation`.
