# A newer disk with a damaged `identity` file loses its tail without a check or a trace

Status: fixed
Scripts: none

- **Found by:** a model tester, by reading. The simulation confirmed it.
- **Symptom:** A disk returns [after an election on older ones](newer-disk-discards-short-tail.md), and `log/identity` is damaged. The leader's files replaced its acknowledged batches, which were not saved.
- **Cause:** The check and the save of a tail required the copy's own identity, for the salt of its checksums.
- **Fix:** They use the salt of the leader's file set. A batch of another store is invalid with it.
- **Test:** `newer_disk_with_a_damaged_identity_keeps_or_saves_its_tail` in `crates/xalog-simulation/src/group/directed_tests/old_disks.rs`, which failed without the fix.
