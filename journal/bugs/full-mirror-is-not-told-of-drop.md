# A mirror that was dropped while its volume was full could be promoted

Status: fixed
Scripts: mirrors/full-mirror-is-not-told-of-drop

- **Found by:** a model tester, on real processes.
- **Symptom:** the mirror could not store its removal, and the node gave up silently. `promote` accepted it later, without the commits since the drop.
- **Cause:** the node repeated the notification only for an unreachable mirror.
- **Fix:** it repeats it after any error, and logs the error. That alone would leave the mirror promotable if the node died first, so a mirror that cannot write its state renames `log/replica.copy` to `log/unadmitted`, which needs no space.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`, `a_dropped_mirror_with_a_full_volume_cannot_be_promoted`.
