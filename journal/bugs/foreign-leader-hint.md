# A follower of another group sends clients to the wrong store

Status: fixed
Scripts: coordinator/follower-of-another-group-redirects-writes, coordinator/follower-of-another-group-fails-failover, clients/python-follows-foreign-leader-hint, java/foreign-leader-hint

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** A replaced member's address is reused by a follower of another group. Clients without a store ID wrote to that group, and pinned clients failed every failover with `STALE_STORE`.
- **Cause:** `NOT_LEADER` named no store, and a follower checked no pin. The clients kept one hint, that of the highest epoch, ended the search when its address refused, and took the silence of the other addresses for agreement. Java also dropped a decision after `STALE_STORE`, which left its branch in doubt.
- **Fix:** A follower checks `expected_store_id` and the metadata, and states its store ID. Clients keep a hint for each store, and only their own store's hint can end a search. Without a store ID, they pin a store only if most configured addresses are its members. More addresses than members, with two stores among them, is a `+` typed for a comma, and is refused. One refusal among silent addresses is retryable. Java resends a decision until the right store answers. Cost: such a client needs a store ID or an updated endpoint once two of its three addresses are replaced. The first version refused every conflict, and so every such client of an endpoint with one reused address.
- **Test:** `a_follower_states_and_checks_its_store` in `end_to_end/store_identity.rs`, the three tests after `start_foreign_group` in `xalog-client/tests/client/group.rs` (each fails with the previous `members.rs`), and `test_reused_address_*` in the Python client's `test_failover.py`. In Java, the last two tests of `FailoverTest`, and `ConnectionFaultTest.decisionThatAnotherStoreRefusedIsDeliveredToTheRightOne`.
