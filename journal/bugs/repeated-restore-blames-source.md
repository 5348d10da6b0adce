# A repeated restore calls an intact backup damaged if a restored segment is short

Status: fixed
Scripts: operators/repeated-restore-blames-source

- **Found by:** a model tester, on real processes. Release 0.3.0 has it too.
- **Symptom:** After a segment in `--data-directory` was truncated, each repetition exited with 8, and said that the source's segment was damaged.
- **Cause:** The repetition lists the destination's files with the function that describes a source, whose error has that text.
- **Fix:** The error names the destination, and advises an empty directory. The status is still 8.
- **Test:** `a_fleet_restore_reports_a_missing_segment_and_a_repetition_fills_it` in `crates/xalog-backup/src/backup/tests.rs`.
