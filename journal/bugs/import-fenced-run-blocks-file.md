# A superseded import recreated its progress file, and every later import failed

Status: fixed
Scripts: python/import-fenced-run-blocks-file

- **Found by:** a model tester.
- **Symptom:** a suspended run continued after another had completed, and saved progress whose ID was released.
- **Cause:** any run could replace the progress file.
- **Fix:** a run replaces or deletes the file only while it is the one that this run last read or wrote. A lock for the whole run lost, because a frozen session would block the import.
- **Test:** `end_to_end/transfer/resumption.rs`, `a_suspended_import_that_another_run_has_completed_leaves_no_progress_file`.
