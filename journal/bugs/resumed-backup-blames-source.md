# A resumed backup blames the source for a damaged file that an earlier run staged

Status: fixed
Scripts: none

- **Found by:** `xalog-simulation --mirrored --trace 100782`.
- **Symptom:** A backup of an intact store failed once, and named a segment of the source as damaged.
- **Cause:** Staged files were checked only after the copy, where a resumed file looked like one that had just arrived.
- **Fix:** A backup or restore checks the staged files first, and copies the damaged ones again. Cost: a resumed run reads them twice.
- **Test:** `xalog-mirror/src/backup/tests.rs`, `a_damaged_file_that_an_interrupted_run_has_staged_is_copied_again`.
