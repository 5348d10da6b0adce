# A change feed delivers the commits of another store that has taken one of its addresses

Status: fixed
Scripts: history/feed-reads-another-store

- **Found by:** a model tester, on real processes.
- **Symptom:** After `replace-member`, another store listened on the old address. With the old endpoint and no store ID, `put` and `export` reached the group. `xalog changes`, Python and Java silently followed the other store, or reported `HISTORY_DIVERGED` for the export's position.
- **Cause:** A feed subscribed at its first address. It sent `xalog-store-id` only if that was configured or another call had learned it, and never learned it itself.
- **Fix:** With several addresses, a feed first runs the client's search for the leader, with its check of the addresses' majority, and pins that store. If no leader is reachable, the store that most addresses state counts, so a consumer that reaches only followers still works. With one address, it pins the `store_id` of the first response. A member that has no store yet refuses the subscription, because it cannot check the pin.
- **Options that lost:** Pinning the first response's store for every endpoint would pin the wrong one. A search for one address would need a reachable leader within the probe's timeout of 1 s, which the consumer of a distant learner may not have.
- **Cost:** One search before the first subscription of a client without a store ID, and 3 s if it reaches no leader. An endpoint of which half is outdated needs the store ID, as for other calls. `SubscribeResponse.store_id` is new; after the response of a node of 0.3.0, a feed with one address runs the search too.
- **Test:** `feed_reads_the_store_of_most_addresses_and_stays_with_it` and `feed_of_one_address_refuses_the_next_store_at_that_address` in `crates/xalog/tests/replication/change_feed.rs`, their counterparts in `test_change_feed.py`, and `ChangeFeedTest.feedReadsTheStoreOfMostAddresses`.
