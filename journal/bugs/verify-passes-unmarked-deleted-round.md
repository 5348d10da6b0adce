# `verify` misses the deletion of an archive's newest round if the marker names an earlier one

Status: open
Rank: 2
Scripts: none

- **Found by:** a model, as what remains of [the deleted marker](verify-passes-deleted-round-and-marker.md).
- **Symptom:** The archiver stops between a round and its marker, or the marker is reverted, and that round is deleted. `verify --archive` exits with 0. The restorable times that it prints are right, and end earlier.
- **Tried:** The marker, and rounds that require it. Together they detect every other deletion of the newest rounds.
- **Proof, for any format:** Some write is the archiver's last. In one run it is killed before that write. In the other it is killed after it, and the write is undone. The archives are equal, and the first is intact. The same holds for any number of last writes, so only state outside the archive can tell, such as `xalog_archive_restorable_timestamp_seconds`.
- **Second reader:** A model has checked the proof, and found no gap. The deleted round's chunks are no evidence, because an archiver that is killed before its round leaves the same ones. A refusal would fail every archive, because each could have had one more round.
- **Test:** `verification_reports_a_newest_round_that_is_deleted_before_the_marker_names_it`, expected to fail.
