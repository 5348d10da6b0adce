# Another fleet's archiver prunes an archive

Status: fixed
Scripts: reports/other-fleets-archiver-prunes-archive

- **Found by:** a model tester, on real processes of 0.3.0.
- **Symptom:** A test fleet's archiver ran for 4 s on production's archive. It pruned by its own retention, and enrolled its store, after which no time became restorable.
- **Cause:** Pruning began at the start, and a round accepted any store.
- **Fix:** [One fleet and one history](../archive-ownership.md). That archiver exits with 2, and has changed nothing.
- **Cost:** A store is added, and pruning begins, only once every archived store has answered that process.
- **Test:** `an_archiver_of_another_fleet_or_of_a_copy_changes_nothing` in `replication/archive/ownership.rs`.
