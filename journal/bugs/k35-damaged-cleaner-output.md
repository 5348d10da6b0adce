# Damage to a cleaner output that no mirror has yet is not repaired online

Status: open
Scripts: mirrors/known-k35-damaged-cleaner-output (K35)

- **Found by:** reasoning before 0.2.0; a model tester then showed it on real processes.
- **Symptom:** a new sealed segment is damaged in the second before a snapshot sends it. Its values give `DATA_CORRUPTED` until the operator moves the segment out and restarts the node, which restores every row.
- **Cause:** a repair asks for the same location, but the mirror has those values only in the segments that were cleaned.
- **Tried:** nothing, for lack of time. An online repair has to undo the cleaning pass.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_open_bugs.rs`, `damage_to_a_cleaner_output_that_no_mirror_has_is_repaired`, which is expected to fail.
