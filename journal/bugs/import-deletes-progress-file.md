# An import deletes every file named `.xalog-import-*` in its directory, including progress files

Status: fixed
Scripts: searches/import-deletes-progress-file

- **Found by:** a model tester, in the fix of [a named progress file](named-progress-file-escapes-marker.md). No release has it.
- **Symptom:** an interrupted import with `--progress-file .xalog-import-orders` lost that file when another import ended. Its repetition overwrote a later update.
- **Cause:** a run that ends took each unlocked file with the markers' prefix for a killed run's marker.
- **Fix:** a marker's name has the prefix, 32 random characters and the suffix `.marker`, and only such a name is deleted.
- **Test:** `an_end_keeps_a_progress_file_with_the_prefix_of_markers`, which failed without the fix.
