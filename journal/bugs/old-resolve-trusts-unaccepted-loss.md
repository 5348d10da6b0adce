# Format 3's `resolve --accept-data-loss` accepts a reverted disk of an upgraded store

Status: fixed
Scripts: upgrade/old-resolve-trusts-unaccepted-loss

- **Found by:** a model tester, on real processes.
- **Symptom:** If the store has ever accepted a loss, the command exits with 0 although this loss is not accepted, and the decision log forgets its history point.
- **Cause:** 0.3.0 reused field 5 of `GetTransactionResponse`, a loss time, for the timeline ID. The old command reads that as a time in the far future, which covers every missing incarnation.
- **Fix:** The old command first asks for the status, and cannot decode that of a store with a timeline; see [the check of releases](../admin-releases.md). It exits with 7 and changes nothing.
- **Cost:** It also refuses a loss that is accepted, so upgrade the remaining stores and use the new command. Nodes of 0.3.0 still mislead it.
- **Test:** `end_to_end/fleet/timelines.rs`, `commands_of_format_3_cannot_decode_the_status_of_a_store_with_an_accepted_loss`.
