# A resolver's rollbacks of refused bookings can use up a full node's reserve, so that it refuses deletes

Status: open, in part
Rank: 3
Scripts: clients4/refused-bookings-consume-the-reserve, nodes/resolver-rollbacks-still-block-deletes

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** After about 2.8 million refused bookings every delete gets `STORAGE_FULL`, also after `clean` and a restart. Nothing is lost. 0.2.0 has it too.
- **Cause:** The coordinator sends a conditional rollback for each. A full node [admits those](full-node-blocks-resolution.md), or branches would stay locked on healthy nodes, and nothing releases their outcomes.
- **Fix:** Once other work that frees nothing is refused, `UNLESS_FENCED` rollbacks of unknown XIDs may take only a tenth of a segment. An owner needs the rollback of one participant, so it does without the full node's. A resolver sends `UNLESS_VOTED`, which may now use the first spare segment. Answering without a record lost: a delayed copy of the refused request could still vote.
- **Second fix:** If every participant refused both the booking and its rollback, the owner reported an unknown outcome and resolved it with `UNLESS_VOTED`, which used the reserve again. The coordinator now remembers that refusal for each store, and uses presumed abort for a transaction whose stores all have it. That needs no rollback record, so the caller gets a plain refusal. Cost: until such a store has voted again, those transactions take three syncs, and no other coordinator takes them over.
- **Third fix:** The bookings that are in flight at a store's first refusal still need the resolver, and the node set no limit on `UNLESS_VOTED`. It cannot tell a flood from the rollbacks that [free locks on healthy nodes](full-node-blocks-resolution.md), because both name an unknown XID. Both were therefore admitted until the reserve was gone, and then refused together with every delete. Now they may take only a tenth of the last segment above the space that cleaning needs, which is meant for deletes. In the test, keeping half a segment or two segments worked too.
- **Cost:** After such a flood, a resolver is refused up to one segment earlier than before. Its branches on other nodes stay locked until rows are deleted or space is added.
- **Still open:** A model tester ran the third fix on ext4, with 1 MiB segments. After 25,000 to 30,000 such rollbacks, every delete got `STORAGE_FULL` in about half of the runs, as with 0.3.0. It always did after four restarts or transfers of leadership, because the count is in memory and each renews the share.
- **Tried, and undone:** A share like the owners', from the first refusal of work that frees nothing. Deletes then worked in 3 of 3 runs of the script, two of them with restarts, and after 25 simulated restarts. But the resolver was refused after about 12,000 rollbacks, of which only 512 followed that first refusal, and a release of their outcomes does not renew the share. By reading, the bookings in flight during one long shortage can exceed that, which would bring back [the locks on healthy nodes](full-node-blocks-resolution.md) without any flood. A larger share, and one that releases renew, were not tried.
- **Test:** `crates/xalog/tests/scenarios/full_volume.rs`, `bookings_that_every_participant_refuses_are_rolled_back_without_a_resolver`, which needs root. `crates/xalog-engine/tests/engine/reserve.rs`: `conditional_rollbacks_of_unknown_xids_leave_the_reserve_for_deletes` and `rollbacks_of_a_resolver_leave_the_reserve_for_deletes`. `restarts_do_not_give_an_owner_the_reserve_for_deletes` passes. `restarts_do_not_give_a_resolver_the_reserve_for_deletes` is expected to fail. Commit 4f113357 has the script `reproductions/nodes/resolver-rollbacks-still-block-deletes`, which shows it on ext4.
