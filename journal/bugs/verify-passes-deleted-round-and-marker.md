# `verify` misses the deletion of an archive's newest rounds together with their marker

Status: fixed
Scripts: none

- **Found by:** a model, as what remained of [the deleted newest round](verify-passes-deleted-newest-round.md).
- **Symptom:** The newest objects were deleted, and `last-round/newest.marker` is one of them. `verify --archive` exited with 0, and its times ended earlier.
- **Cause:** An absent marker could not count as damage, because 0.3.0 writes none.
- **Fix:** The archiver writes the marker before its first round, and each round says that it exists. `verify` reports a missing marker if any retained round does. [A round that the marker has not named yet](verify-passes-unmarked-deleted-round.md) stays open.
- **Cost:** One PUT for each archive.
- **Test:** `verify_names_the_deleted_newest_round` and `verification_reports_a_newest_round_that_is_deleted_with_its_marker`.
