# `dump` printed no later commit once an old segment was unreadable or missing

Status: fixed
Scripts: operator/dump-stops-at-unreadable-segment

- **Found by:** a model tester.
- **Symptom:** `EIO` ended the dump with status 1, and a missing file kept the store from opening.
- **Cause:** both were errors of the command, and not damage to skip.
- **Fix:** an unreadable block is read as zeros and reported, so the rest of its file is printed too. A missing segment is an empty file in memory. `verify` continues likewise.
- **Test:** `end_to_end/offline/dump.rs`, `dump_prints_the_records_after_a_missing_segment`; `xalog-mirror/src/backup/tests.rs`, `a_dump_continues_after_an_unreadable_block`.
