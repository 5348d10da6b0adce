# A client of a restored copy stops the healthy group

Status: fixed
Scripts: known/known-k57-client-of-copy-stops-original, groups/stale-mark-defeats-runbook (K57)

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** A coordinator that had used a rehearsal's copy presented its point to the original, which marked itself stale for good. The followers copied the mark, so the runbook's remedy only deleted copies.
- **Cause:** Every missing point counted as the store's own lost history.
- **Fix:** An accepted loss sets the epoch counter to a count of seconds, so its points lie far above those of restarts and elections. A replicated store, whose epoch another copy has just confirmed, refuses only the client of such a point. It still marks itself for a nearer one, because all of its copies can be reverted together. The runbook no longer offers to empty a stale member. Never marking a replicated store lost, because it would leave that revert undetected. A single node still marks itself: a rehearsal's client at the original, and a client of the restored store at the replaced disk, look the same to it.
- **Test:** `a_group_refuses_only_the_client_of_a_restored_copy` in `end_to_end/store_identity.rs`.
