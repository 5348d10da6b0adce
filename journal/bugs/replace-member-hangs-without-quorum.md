# `replace-member` never returns if the old member is down and the group needs it

Status: fixed
Scripts: groups/replace-member-hangs-without-quorum

- **Found by:** a model tester, on real processes.
- **Symptom:** no output and no exit, although the change cannot end.
- **Cause:** a member whose vote the leader could not change had no error, and only errors start the timeout.
- **Fix:** it has an error that names the silent voter, so the command exits with 5.
- **Test:** `a_change_that_needs_a_silent_voter_names_it` in `crates/xalog-replication/src/control/tests.rs`.
