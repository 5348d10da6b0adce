# A store does not start if each voter lacks a different segment file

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
- **Fifth fix:** A batch was not identified if its header and the next one were both damaged, or if the next was missing or of a later incarnation. Now the first valid header after it counts, wherever that is. So does `log/synced`, and the manifest's list of incarnations up to its synced position, by the rule with which a leader checks a batch of an unmatched follower.
- **Still open:** The repair replaces no missing or truncated file, so it takes another intact voter. Nor does it identify a batch after the manifest's position that no header of its incarnation follows. An empty file in place of a missing one, to be filled by batches, was rejected: after a crash in between, a follower would take it for the end of its log, and vote with less than it has confirmed. A sealed segment of the same name may also be another leader's, and nothing of the lost file remains to tell. Left to try: the member adopts a whole file set that it assembles from several members.
- **Option that lost, not built:** Accepting the damaged segment would overwrite the only intact copy of that batch.
- **Test:** In `crates/xalog-simulation/tests/simulation/followers/damage.rs`, on a group of two, `a_leader_starts_if_each_copy_of_a_segment_has_a_different_damaged_batch`, `a_leader_starts_if_each_copy_of_a_segment_has_a_different_damaged_header` and `a_damaged_leader_starts_after_its_only_follower_has_found_a_different_damaged_batch`. In `crates/xalog-simulation/src/group/directed_tests/damage.rs`, `a_group_elects_if_each_copy_has_other_damage_after_its_checkpoint`, `a_group_elects_if_each_copy_has_lost_the_headers_of_consecutive_batches` and `a_damaged_member_takes_no_batch_of_another_incarnation`. `a_group_elects_if_each_copy_lacks_another_segment` is expected to fail.
