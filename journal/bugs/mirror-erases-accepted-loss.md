# A catch-up from an old mirror erases an accepted loss, and recovery then splits commits

Status: fixed
Scripts: operator7/mirror-erases-accepted-loss

- **Found by:** a model tester, on real processes.
- **Symptom:** A store is restored, its loss is accepted, and it starts with an old image of its mirror that is later than the backup. `resolve --accept-data-loss` exited with 0, and rolled back prepared branches whose siblings were committed and released.
- **Cause:** The adopted snapshot replaced the manifest's properties, so no branch was flagged as preceding a loss. `resolve` dropped the logged history point without asking whether the store had accepted a loss.
- **Fix:** An adoption keeps the later accepted loss, with the record of its restore. `resolve --accept-data-loss` exits with 4 for a store that lacks the logged point, unless it has accepted a loss after that point's incarnation. The first version took any accepted loss for that, which a second tester showed (coordinator8/earlier-loss-disables-resolve-check). `accepted_loss_stores` in the library checks nothing.
- **Test:** Copies of different [timelines](../timelines.md) now refuse each other. In `crates/xalog/tests/end_to_end/fleet/`, `the_members_of_the_lost_history_do_not_overwrite_a_restored_directory` and `resolve_accepts_no_loss_that_the_store_has_not_accepted`.
