# The archiver of a restored copy takes over `latest`

Status: fixed
Scripts: followup/archiver-of-copy-takes-over-latest

- **Found by:** a model tester, on real processes of 0.3.0.
- **Symptom:** The archivers of a fleet and of its restored copy shared an archive. Their chains alternated, and `latest` restored the copy's 10 bookings of 20.
- **Cause:** Any change of timeline started a new chain.
- **Fix:** [One fleet and one history](../archive-ownership.md). The copy's archiver exits with 2.
- **Cost:** A restore to new addresses needs `--accept-history-change`. An archiver that starts after a restore waits 15 s.
- **Test:** `an_archiver_of_another_fleet_or_of_a_copy_changes_nothing` and `a_restarted_archiver_follows_a_restore_at_the_same_address_unless_another_reaches_the_original` in `replication/archive/ownership.rs`.
