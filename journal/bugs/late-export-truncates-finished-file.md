# A delayed second export empties the file that the first has finished

Status: fixed
Scripts: plans/late-export-truncates-finished-file

- **Found by:** a model tester, on real processes, in 3 of 3 runs. Release 0.3.0 has it too.
- **Symptom:** A second `export` of the same name opens the `.partial` file, and is delayed until the first has exited with 0. The finished file then has 0 of 100 rows.
- **Cause:** After its lock, the second checked only that the file still had a link. So it accepted the renamed file, and truncated it to the length in the progress that it had read.
- **Fix:** After the lock, the `.partial` name must still lead to that file. The tester's script then kept all rows.
- **Test:** `an_export_that_is_delayed_before_its_lock_leaves_the_file_that_another_has_published` in `crates/xalog/tests/end_to_end/transfer/snapshots.rs`, which needs root. Without the fix, the file was empty.
