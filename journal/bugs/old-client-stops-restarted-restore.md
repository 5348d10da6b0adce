# A client of an abandoned restore stops the current one at each restart

Status: fixed
Scripts: restores/old-client-stops-restarted-restore

- **Found by:** a model tester, on real processes. It was a regression of [an unreleased fix](abandoned-restore-serves.md).
- **Symptom:** After a repeated restore, one reader of the first marked the current single node stale at its next restart, and again at each restart after `accept-data-loss`.
- **Cause:** The node counted only its starts, and forgot which siblings' loss it had accepted.
- **Fix:** The manifest lists each sibling that a first run has refused, and the one of a stale mark, which the next accepted loss adds to that list. A listed sibling marks nothing. Its descendants are not listed, because an operator may have chosen it after all. A client that first connects after a restart [still causes one mark](late-old-client-stops-restarted-restore.md).
- **Option that lost:** A row would need format 5, because 0.3.0 refuses an unknown timeline row. Only a single node marks itself, so nothing must replicate.
- **Cost:** One write of the manifest for each sibling, and two properties of at most 256 IDs, which 0.3.0 ignores. On a full volume, the write waits for that client's next attempt.
- **Changed test:** The model in `timelines/ancestry.rs` required the mark from every restarted sibling. It now requires it from the earlier restore, forbids it for a sibling that the first run has refused, and accepts either refusal in the open case. It presents three times as many points.
- **Test:** That model, and `a_restore_that_has_refused_a_sibling_in_its_first_run_serves_after_each_restart` and `a_sibling_marks_no_store_that_has_accepted_its_loss` in `end_to_end/fleet/timelines.rs`.
