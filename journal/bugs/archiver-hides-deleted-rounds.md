# A restarted archiver counts no gap if every round is deleted but the marker is not

Status: fixed
Scripts: runbooks/archiver-hides-deleted-rounds

- **Found by:** a model tester, on real processes.
- **Symptom:** After the deletion of the newest rounds, `verify` exited with 8 until the archiver restarted, and then with 0. A running archiver whose archive had become empty began a new one, and counted no gap.
- **Cause:** The archiver took the last round from the listing alone, and used the deleted numbers again.
- **Fix:** A round that the marker names counts as listed, so it is treated as any missing last round: the archiver waits 60 s for it, counts a gap, and continues with the next number. `verify` reports the missing rounds until they are pruned. An archiver that has seen a later round than the archive has logs an error and counts a gap. It writes no round into an archive that has become empty.
- **Option that lost:** Continuing after the number that the process remembers. Another archiver may have begun a new archive there, and the two would write different rounds.
- **Cost:** One more read whenever the last round is loaded. Deleted newest rounds cost 60 s and a new base of each store. An archiver must be restarted after its archive is emptied on purpose.
- **Second fix:** A second model tester deleted all rounds and kept the marker. The restarted archiver counted no gap, because it counted one for each store of the last intact round. It now counts one if no such round lists a store.
- **Test:** `the_number_of_a_deleted_round_that_the_marker_names_is_not_used_again`, `an_archiver_counts_a_gap_if_only_the_marker_remains_of_all_rounds`, and `an_archiver_begins_no_new_archive_while_its_volume_is_unmounted` in `replication/archive/progress.rs`.
