# A pruned plan and a wrong directory were reported as damage

Status: fixed
Scripts: none

- **Found by:** the [restore check](../restore-check.md).
- **Symptom:** `restore --plan` exited with 8 and `archive object ... is missing` if the plan's time had left the retention, or if `--archive` named a directory without an archive. It first read the whole archive. For such a directory, `plan-restore` said only `no time is restorable`. An operator would conclude that the archive was lost.
- **Cause:** every missing object counted as damage.
- **Fix:** both exit with 3. One error says that the time was pruned and names the earliest restorable time, and the other that the location has no rounds. Pruning is checked after the failure, because it may also begin during a restore.
- **Test:** `crates/xalog/tests/replication/archive.rs`, `a_pruned_plan_and_a_wrong_directory_are_not_called_damage`.
