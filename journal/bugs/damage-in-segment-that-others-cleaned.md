# A new leader could not repair a segment that its followers had already cleaned

Status: fixed
Scripts: core7/damage-in-segment-that-others-cleaned

- **Found by:** a model tester, on real processes.
- **Symptom:** a member with a damaged old segment returns after the others have cleaned it, and is elected before its first snapshot. The row gave `DATA_CORRUPTED` until an operator transferred the leadership back. Nothing was lost.
- **Cause:** as with [a cleaner output](k35-damaged-cleaner-output.md), a repair asks for the same location, and the followers have the record elsewhere.
- **Fix:** a leader whose followers do not supply a damaged batch transfers the leadership, if both count. The successor serves the row, and its snapshot removes the damaged file. A process does so once for each segment, so damage to every copy causes at most three elections. The cost: those elections roll back active branches. Ranking candidates by their manifests would not cover a cleaner output, or `transfer-leadership --to`.
- **Test:** `crates/xalog-simulation/src/group/directed_tests/damage.rs`, which damages a cleaner output. This trigger has only its script.
