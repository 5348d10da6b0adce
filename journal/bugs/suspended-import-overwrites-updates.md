# An import that is suspended while it connects overwrites later updates

Status: fixed
Scripts: known/known-b7-suspended-import-overwrites-updates

- **Found by:** a model tester, on real processes.
- **Symptom:** The first run waits for a silent node and is suspended. The repeated command completes, and an application updates a row. The first run continues, writes every row again, and exits with 0.
- **Cause:** Runs fence each other through the progress file, whose default name needs the store's ID. A run held nothing until the node had answered, and a complete run leaves no file.
- **Fix:** Before it connects, a run creates and locks a marker file. A run that ends appends its store's ID to every locked marker of that import, and deletes the others. Once a run holds the progress file, it exits with 4 if its marker names its store. The marker is a run's first action after it has found its input.
- **Options that lost, by argument:** A record of completion stays in the user's directory for good, and compares clocks. A lock on the input makes a silent node block imports into other stores. Deleting the markers would fail concurrent imports of one file into other stores.
- **Cost:** One listing of the directory. A run that is killed while it connects leaves an empty file until the next one ends. A run of 0.3.0 neither has nor writes markers.
- **Test:** `end_to_end/transfer/resumption.rs`, `an_import_that_is_suspended_without_a_progress_file_writes_nothing_after_another_has_completed`, and the unit test in `start_marker.rs`.
