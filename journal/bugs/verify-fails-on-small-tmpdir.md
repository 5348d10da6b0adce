# `verify` of an intact store exits with 1 if `TMPDIR` has too little free space

Status: fixed
Scripts: syncs/verify-fails-on-small-tmpdir

- **Found by:** a model tester, on real processes. It was a regression of bd6c0adc.
- **Symptom:** With 50,000 deleted rows and 512 KiB free in `TMPDIR`, `verify` failed with `No space left on device`, and printed no summary.
- **Cause:** It sorted in memory only if it could not create the temporary directory.
- **Fix:** After a lack of space it says so, and starts again with the sort in memory. It reports each fault once. `restore` checks a damaged result in the same way.
- **Option that lost:** Skipping the search for missing rows, because status 0 would then mean less.
- **Cost:** In that case, up to twice the time, and memory for the deleted keys.
- **Test:** `verify_passes_an_intact_store_although_the_temporary_directory_is_full` in `end_to_end/offline.rs`.
