# An export exits with 0 without its file if a second one starts at its end

Status: fixed
Scripts: pauses/second-export-withdraws-finished-file

- **Found by:** a model tester, on real processes, as a regression of [the repetition of a finished export](finished-command-refuses-repetition.md).
- **Symptom:** A second `export` of the same name started while the first synced the directory of its renamed file. The second failed, the first exited with 0, and only the `.partial` file remained.
- **Cause:** The second took the first for a killed run, and renamed the file back before it asked for the file's lock. A fleet's export shares that code.
- **Fix:** The renaming needs the file's lock, which a run holds until it exits. With that lock, the progress file must still be the one that was read, because the first run may have finished meanwhile.
- **Test:** `a_second_export_does_not_rename_the_published_file_of_a_running_one` in `crates/xalog/tests/end_to_end/transfer/snapshots.rs`, which needs root. No test covers the second check.
