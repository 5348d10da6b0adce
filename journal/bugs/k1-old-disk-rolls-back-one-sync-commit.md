# A disk image from just before a vote rolls back a reported one-sync commit

Status: closed; what remains is outside the [assumptions](../../docs/guarantees.md#assumptions)
Scripts: none (K1)

- **Found by:** a model reviewer, by reading. The test reproduces it.
- **Symptom:** An unreplicated participant returns on an image from between the voter's history point and its vote. The coordinator has crashed within 50 ms of the vote, and no sibling has received the commit. The siblings are rolled back, so the transaction is lost as a whole.
- **Cause:** The vote had one copy, and the image lacks it.
- **Attempts:** No fix is possible within one sync. Take the same run, except that the participant crashes before the request arrives, and the coordinator before any answer. Every disk and the decision log are then byte for byte the same, and that run must roll back. Waiting for an operator in both would lock keys after every double crash, and could not restore the write. Syncing the votes' points before the answer would detect the image, but is the second sync, which `prepare` already offers. No number of syncs saves the commit either: its rows were only on the disk that was rolled back, so detection turns a transaction that is lost as a whole into a split one or an outage. Replication removes the trigger, and no other fix is left to try.
- **Test:** `crates/xalog-coordinator/tests/in_process/assumptions.rs`, `disk_image_from_just_before_a_vote_rolls_back_a_one_sync_commit_on_every_node`.
