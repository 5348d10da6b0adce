# A process that keeps filling the volume can take the reserve

Status: open
Scripts: none (K28)

- **Found by:** a model's [tests on XFS](../file-systems.md).
- **Symptom:** the reserve falls a little with each use. Once too little is left, deletes are refused until the operator frees space. Nothing is lost.
- **Cause:** Linux cannot pass blocks from one file to another, so they are free between the truncation of the reserve and the write that needs them.
- **Fix:** none. Only a reserve of whole files that are renamed into use would close the gap, and tables and outputs have no size in advance. A volume or a quota of the node's own avoids it. The manifest of format 3 is replaced twice a second under load, which adds such gaps; the tests beside a writing process still pass on ext4 and XFS. But a model tester saw an XFS reserve drain by 18 KiB/s at two commits a second, where 0.2.0's did not; the manifest is the probable cause, since its replacement does use the reserve. Skipping it on a full volume was rejected: [damage to the log's end](tail-damage-after-clean-stop.md) could then hide acknowledged records again. Overwriting a second manifest in place and exchanging the two would need no new blocks; that was not tried.
- **Test:** the expected failure `rows_can_be_deleted_after_another_process_has_taken_the_reserve` in `crates/xalog-engine/tests/engine/reserve.rs`. It shows the effect, not the race.
