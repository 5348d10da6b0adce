# After an accepted loss, another application's rollback gets the branch's state

Status: fixed
Scripts: none

- **Found by:** a model tester's test of access rules on a restored backup.
- **Symptom:** A rollback of another application's vote from before the loss got `INVALID_STATE` with the state `PREPARED`, instead of `PERMISSION_DENIED`. It changed nothing, and resolvers send conditions that skip this check. But a refusal must have no state, because clients take one for an answer.
- **Cause:** `check_rollback_after_loss` looks the branch up before `with_branch`, which checks the permission.
- **Fix:** It checks the permission too.
- **Test:** `restored_backup_has_the_owners_of_votes_and_series` in `crates/xalog/tests/end_to_end/tls/access_rules/branches.rs`.
