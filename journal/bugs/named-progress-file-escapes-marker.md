# A suspended import overwrites updates if another run names its progress file with `--progress-file`

Status: fixed
Scripts: requests/named-progress-file-escapes-marker

- **Found by:** a model tester, on real processes, in a check of [the start marker](suspended-import-overwrites-updates.md).
- **Symptom:** A run is suspended while it connects. Another completes the import with `--progress-file` at the default path, and an application updates a row. The first run continues, writes every row again, and exits with 0.
- **Cause:** A marker's name had the hash of the input's name, or of the progress file's if that was given. Two runs with one progress file did not find each other's markers.
- **Fix:** A marker's name no longer identifies the import. A run that ends writes the store's ID and the hash of the name to every marker in the directory. That name lacks the default suffix for this store, so it is the same in both forms.
- **Option that lost, by argument:** Removing any suffix of that shape before the store is known. Separate imports with the progress files `job.DIGEST.progress` would refuse each other.
- **Cost:** A run that ends syncs the markers of other imports in that directory that are still connecting.
- **Test:** `start_marker.rs`, `an_end_reaches_a_run_that_names_the_same_progress_file_differently`.
