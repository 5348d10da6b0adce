# `verify` misses the deletion of an archive's newest round if the marker does not name it

Status: open
Rank: 2
Scripts: none

- **Found by:** a model, as what remains of [the deleted newest round](verify-passes-deleted-newest-round.md).
- **Symptom:** The newest round is deleted together with `last-round/newest.marker`, or before the marker has named it. `verify --archive` exits with 0. The restorable times that it prints are right, and end earlier.
- **Tried:** The marker, which detects the deletion of rounds alone.
- **Proof, for any format:** Some write is the archiver's last. In one run it is killed before that write. In the other it is killed after it, and the write is undone. The archives are equal, and the first is intact. The same holds for any number of last writes, so only state outside the archive can tell, such as `xalog_archive_restorable_timestamp_seconds`. An absent marker cannot count as damage, because 0.3.0 writes none.
- **Test:** `verification_reports_a_newest_round_that_is_deleted_with_its_marker`, which is expected to fail.
