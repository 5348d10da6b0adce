# Another application's refused vote under `new_xid` counts as the manager's own rollback

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** Billing had a branch in doubt. Inventory voted under a `new_xid` with the same global transaction ID, and the node refused that vote. `xalog transaction` took the refusal as the proof of billing's rollback. Billing could also read that outcome, or that of a read-only vote.
- **Cause:** An outcome took its owner from the shard's active branches. A branch is never among them under its new XID, and no longer under its old one when a failed vote rolls that back.
- **Fix:** Whatever ends an active branch passes that branch's owner with the outcome.
- **Option that lost, not built:** Inserting the renamed branch among the active ones. It leaves the old XID's rollback without an owner, and the claim of a series reads that map.
- **Test:** `refused_or_read_only_vote_under_a_new_xid_keeps_the_owner_of_both_outcomes`, which failed without the fix.
