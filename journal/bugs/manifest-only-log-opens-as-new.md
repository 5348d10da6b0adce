# A decision log of which only the manifest is left opens as a new coordinator

Status: fixed
Scripts: clients/manifest-only-log-opens-as-new

- **Found by:** a model tester.
- **Symptom:** after a partial copy, `Coordinator::open` took a new ID and overwrote the manifest. A pending commit stayed in doubt.
- **Cause:** any manifest without an identity counted as an interrupted creation.
- **Fix:** only one that has never listed a segment does. Any other is corruption, for stores too.
- **Test:** `crates/xalog-coordinator/tests/in_process/pins.rs`, `decision_log_of_which_only_the_manifest_is_left_is_refused`.
