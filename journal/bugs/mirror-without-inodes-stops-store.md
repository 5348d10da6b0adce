# A store stops when the volume of its only mirror has no free inode

Status: open
Scripts: mirrors8/mirror-without-inodes-stops-store

- **Found by:** a model tester, as a gap in [the mirrors' reports](../mirror-space.md#a-smaller-or-a-filled-volume).
- **Symptom:** The node admits values until the mirror's `reserve.inodes/` is empty. Every request then waits until inodes are freed. Nothing is lost.
- **Cause:** A mirror reports only the bytes of its log's volume: no inodes, and nothing of a separate `index/` volume.
- **Fix:** None was built. Left to try: the report has the missing inodes, and the node applies its own thresholds to them.
- **Test:** `crates/xalog/tests/scenarios/mirror_volume.rs`, `values_are_refused_before_the_only_mirror_has_used_its_last_inode`, expected to fail.
