# A client that connected to a single node does not learn of the members that are added

Status: fixed
Scripts: none

- **Found by:** a process test of bookings during `add-member` and `replace-member`, with the Rust client. The Java and Python clients had it too.
- **Symptom:** The growth itself failed no request. If the first node then failed, the client kept calling only that address. If it handed over instead, the client followed, but a one-phase commit in flight ended with an unknown outcome. Nothing was lost.
- **Cause:** A client learned the members in its handshake, and refreshed them every second only if there were any. A client of a single node sets no timer.
- **Fix:** The handshake sets `watch_members`, and the node repeats its response whenever `member_addresses` changes. That starts the client's failure detector and its refreshes. A joining member is listed before it votes, so the update precedes the first possible failover.
- **Limit:** Only an open stream gets the update. The Java and Python clients reconnect at their next request, so one that lost its stream before the growth, and stays idle until the first node has failed, knows only its endpoint. So does a client that starts then.
- **Tests:** `a_client_from_before_the_growth_of_a_single_node_finds_its_successor` and `only_a_stream_with_watch_members_gets_the_added_voter` in `crates/xalog/tests/replication/bookings.rs`, Java's `idleClientOfASingleNodeFailsOverToAddedVoters`, and Python's `test_idle_client_of_a_single_node_fails_over_to_added_voters`.

## Options

The rates are computed for 500 JVMs and 100 stores, which is 50,000 streams. Only the last option was built.

| Option | Idle cost | Drawback |
|---|---|---|
| Refresh every second, as for a group | 50,000 requests/s, and a timer for each stream | The cost; Java's detector also takes a thread for each store |
| Refresh every minute | 833 requests/s, and the timers | A failure in the first minute can still leave a client without the members |
| Add the members to ordinary responses | None | An idle client gets no response |
| Close the streams at the growth | None | It fails requests and rolls back bound branches, and an idle Java or Python client does not reconnect |
| A request that the node answers at the growth | A pending request for each stream | Deadlines, failure detectors and the end of a stream would each need an exception for it |
| Send the update on every stream | None | An existing client may rely on one response for each request |
| Send it on the streams that ask | A watch receiver and a stored response for each stream on the node; no message, timer or thread | One protocol field |
