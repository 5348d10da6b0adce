# `verify` missed some faults of an index

Status: fixed
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** `verify` exited with 0 for an index that lacked a row, or that had an outdated or deleted row whose prepare and commit were in different segments.
- **Cause:** It checked each index entry against the log, but a write against the index only within one segment.
- **Fix:** The same pass gives every record to the sort of a rebuild, which keeps only writes that are newer than the index. Whatever wins there is a fault. The comparison is left out if a record is unreadable, since that may have been a deletion. Outcomes are not compared: whether one may be absent depends on the node's `--outcome-retention`.
- **Option that lost, not built:** Pairing in memory. Each deleted row that the log still has is a candidate, so that has no bound.
- **Cost:** A second index lookup for each write, and temporary files for the keys of deleted rows.
- **The rest:** [An archive's newest round](verify-passes-deleted-newest-round.md).
- **Test:** In `xalog/tests/end_to_end/offline.rs`, `index_that_lacks_a_row_is_found` and `outdated_entry_is_found_if_its_prepare_and_its_commit_are_in_different_segments`.
