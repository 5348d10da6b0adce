# A full archive is never pruned if the archiver restarts and a store returns on a new timeline

Status: open
Rank: 3
Scripts: outages/full-archive-is-not-pruned-after-accepted-loss

- **Found by:** a model tester, on real processes, as what remains of [the outage's pruning](outage-fills-archive-permanently.md). 0.3.0 has it too.
- **Symptom:** A store is down until the archive's volume is full, and returns through `accept-data-loss`. A restarted archiver prunes nothing, and no later time is restorable. By reading, the same holds for a store that is left out of `--endpoints`.
- **Cause:** An archiver prunes only once each store has shown the timeline of the last round. The round that would record the new timeline needs space.
- **Left to try:** Also count a store that may start a new chain. No fix has been tried.
- **Workaround:** Enlarge the volume by one round.
- **Test:** [`reproductions/outages/full-archive-is-not-pruned-after-accepted-loss`](../../reproductions/outages/full-archive-is-not-pruned-after-accepted-loss/run), which is expected to fail.
