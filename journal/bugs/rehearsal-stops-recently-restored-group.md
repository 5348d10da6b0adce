# A client of a rehearsal copy stops a group that was restored in the last 12 days

Status: open
Scripts: operator14/rehearsal-stops-recently-restored-group

- **Found by:** a model tester, on real processes.
- **Symptom:** A group has accepted a loss. Its backup is restored for a rehearsal, whose client then connects to the group. Every client gets `STALE_STORE`, across restarts. Nothing is lost.
- **Cause:** [A restored copy is recognized](k57-client-of-copy-stops-original.md) by a counter step of 2^20. After the group's own loss, the step is only the seconds between the two restores.
- **Fix:** None was tried.
- **Test:** `crates/xalog/tests/end_to_end/store_identity.rs`, `a_recently_restored_group_refuses_only_the_client_of_a_restored_copy`, expected to fail.
