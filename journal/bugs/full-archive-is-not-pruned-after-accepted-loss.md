# A full archive is never pruned if the archiver restarts and a store returns on a new timeline

Status: fixed
Scripts: outages/full-archive-is-not-pruned-after-accepted-loss

- **Found by:** a model tester, on real processes, as what remains of [the outage's pruning](outage-fills-archive-permanently.md). 0.3.0 has it too.
- **Symptom:** A store is down until the archive's volume is full, and returns through `accept-data-loss`. A restarted archiver prunes nothing, and no later time is restorable. By reading, the same holds for a store that is left out of `--endpoints`.
- **Cause:** An archiver prunes only once each store has shown the timeline of the last round. The round that would record the new timeline needs space.
- **Fix:** A store that is admitted to start a new chain counts too, so pruning begins one round earlier. What it deletes is unchanged.
- **Refusals:** If every store has a new timeline, the archiver needs `--accept-history-change`, and logs that. It otherwise tells a copy from the fleet by another archiver's rounds, which a full volume prevents. A store that is left out needs `--retire-store`, as the log says.
- **Test:** `a_restarted_archiver_prunes_a_full_volume_after_an_accepted_loss` in `replication/archive/ownership.rs`, as root. It restores both ends of each range that `verify` lists afterwards.
