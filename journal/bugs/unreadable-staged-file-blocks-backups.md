# An unreadable file that an interrupted backup has staged fails every later run

Status: fixed
Scripts: none

- **Found by:** a model, by reading. The test reproduces it.
- **Symptom:** A backup or restore is interrupted, and a segment that it has staged gets a bad sector. Each later run that needs that segment fails with the read error. Nothing is lost.
- **Cause:** A read error of a staged file is reported, so that the source is not blamed for it. That rule also covered the files of earlier runs.
- **Fix:** Those are deleted and copied again.
- **Test:** `crates/xalog-backup/src/backup/tests.rs`, `an_unreadable_segment_that_an_interrupted_run_has_staged_is_copied_again`.
