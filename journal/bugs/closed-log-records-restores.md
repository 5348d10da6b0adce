# `RecordRestores` could replace the manifest of a closed log

Status: fixed
Scripts: none

- **Found by:** a model's review of [the fix for a fast clock](fast-clock-at-restore-blocks-backups.md). It was not seen on real processes, and no release had it.
- **Symptom:** A leader is deposed during the call and reopens its directory as a follower. The call then writes the closed log's manifest over the follower's.
- **Cause:** The blocking job of `record_earlier_restores` can outlive the log, and did not hold the directory's ownership.
- **Fix:** It holds the ownership, or fails if the log has closed.
- **Test:** `crates/xalog-backup/src/backup/tests.rs`, `a_closed_engine_does_not_replace_the_manifest_to_record_a_restore`.
