# A power loss just after an import restores its progress file, so the next import of that file writes nothing

Status: fixed
Scripts: operators/power-loss-revives-import-progress

- **Found by:** a model tester, on real processes.
- **Symptom:** The second import printed `imported N rows` and exited with 0, although it wrote no row. 0.3.0 has it too.
- **Cause:** `ProgressFile::delete` did not sync the directory, unlike `save`.
- **Fix:** It syncs the directory before the command reports success. Exports share that code.
- **Options that lost:** None was considered.
- **Cost:** One sync for each import or export.
- **Test:** `import_syncs_the_deletion_of_its_progress_file` in `crates/xalog/tests/end_to_end/transfer/resumption.rs`, which needs `strace`.
