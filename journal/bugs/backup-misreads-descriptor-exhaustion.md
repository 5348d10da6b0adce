# One failed open on the node deleted a backup's index, or reported a healthy segment as damaged

Status: fixed
Scripts: contracts/backup-misreads-descriptor-exhaustion, operator1/read-error-poisons-backup

- **Found by:** a model tester.
- **Symptom:** after `EMFILE` for a table, a run exited with 0 and deleted the index. An unreadable table was backed up as zeros, also with 0, and every later run kept it.
- **Cause:** listing a snapshot took every failed open for a missing file, and a run accepted any snapshot without an index and checked no table.
- **Fix:** a lack of descriptors or memory fails the listing. A run checks each table that it receives, and never replaces a backup that has an index by one that has none. While the node's index is damaged, a backup therefore needs a new directory.
- **Test:** `xalog-mirror/src/backup/tests.rs`, `a_lack_of_memory_on_the_node_is_neither_damage_nor_a_missing_index`; `end_to_end/backup/damage.rs`, `a_damaged_table_of_the_node_never_enters_a_backup`.
