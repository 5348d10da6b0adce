# An import that is suspended during its check overwrites later updates

Status: fixed
Scripts: fixes16/import-suspended-during-check-overwrites-updates

- **Found by:** a model tester, on real processes. 0.2.0 has it too.
- **Symptom:** The first run is suspended while it checks the rows. The repeated command completes, and an application updates rows. The first run continues, writes every row again, and exits with 0.
- **Cause:** Every fence between runs rests on the identity of the progress file. A first run held none until its check had ended, and a complete run leaves none, so both states were "no file".
- **Fix:** A first run creates the file before its check, and deletes it if the check fails. A file whose runs have not begun to write binds no input. Cost: two more syncs, and an interrupted check leaves a file, which the next run replaces.
- **Limits:** A suspension before it creates the file is [another bug](suspended-import-overwrites-updates.md). Deleting the file by hand starts a separate import, which a suspended run notices only at its next save or retry.
- **Test:** `end_to_end/transfer/resumption.rs`, `an_import_that_is_suspended_during_its_check_writes_nothing_after_another_has_completed`.
