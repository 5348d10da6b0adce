# A backup that finds a damaged table does not tell the node

Status: fixed
Scripts: none

- **Found by:** a model tester, as a lead.
- **Symptom:** Backups failed until a read or the scrub met the table. Into a new directory, a fleet backup exited with 1.
- **Cause:** The node sends a table's bytes unchecked. A fleet backup required an index of the snapshot, but not of the finished copy.
- **Fix:** The backup sends `CheckTable`, and the node checks its own file and repairs it. A fleet backup needs the index for the branches in doubt, so it exits with 4 meanwhile, in any directory.
- **Test:** `end_to_end/backup/damage.rs`, `a_node_repairs_the_damaged_table_that_a_fleet_backup_has_found`.
