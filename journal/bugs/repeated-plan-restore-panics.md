# A repeated `restore --plan` aborts if a restored segment is damaged

Status: fixed
Scripts: operators/repeated-plan-restore-panics

- **Found by:** a model tester, on real processes. It is a regression of [the repair by a repetition](transient-read-error-damages-restored-store.md).
- **Symptom:** After one byte of a base's segment had changed in `--data-directory`, every repetition ended with SIGABRT.
- **Cause:** The repair asks its source for single batches, and a base took any request but a file's read for unreachable.
- **Fix:** A base refuses such a request. The repetition names the damage, advises an empty directory and exits with 8, as 0.3.0 did.
- **Test:** `a_repeated_restore_reports_a_damaged_segment_of_its_base` in `replication/archive/restore.rs`.
