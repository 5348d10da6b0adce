# `drop-mirror --data-directory` ignores `--store-id`

Status: fixed
Scripts: operator2/offline-drop-mirror-ignores-store-id

- **Found by:** a model tester.
- **Symptom:** The wrong store lost its only mirror, with status 0.
- **Cause:** Only a connection checked the flag.
- **Fix:** The command compares it with the directory's identity, and exits with 8.
- **Test:** `xalog/tests/mirror.rs`, `a_mirror_is_dropped_from_a_stopped_node`.
