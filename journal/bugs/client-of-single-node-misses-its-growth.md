# A client that connected to a single node does not learn of the members that are added

Status: open
Scripts: none

- **Found by:** a process test of bookings during `add-member` and `replace-member`, with the Rust client. By reading, the Java and Python clients have it too.
- **Symptom:** The growth itself fails no request. If the first node then fails, the client keeps calling only that address. If it hands over instead, the client follows, but a one-phase commit in flight ends with an unknown outcome. Nothing is lost.
- **Cause:** A client learns the members in its handshake, and refreshes them every second only if there were any. A client of a single node sets no timer.
- **Workaround:** Give the clients the group's endpoint after `add-member`, as the manual says.
- **Left to try:** Refresh the members of a single node too, which costs each idle client a request every second. Or let the node tell its streams of the first new voter.
- **Test:** `a_client_from_before_the_growth_of_a_single_node_finds_its_successor` in `crates/xalog/tests/replication/bookings.rs`, which is expected to fail.
