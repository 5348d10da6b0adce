# An open connection keeps its operator's or peer's role after a revocation

Status: fixed
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** Both roles bypass the access rules, so only the removal of their authority revokes them. An operator that was connected kept writing, and a leader kept sending its log to a revoked peer.
- **Cause:** A certificate was verified only in its handshake.
- **Fix:** A process that reloads its files verifies the chain of each open connection, in both directions, after an authority has left the CA file, and closes those that fail. It does so once two polls agree, because the start of a file can be valid. It verifies at the time of the handshake, so a renewal closes no connection.
- **Options that lost:** Closing every connection at a reload rolls back active branches at each renewal. Closing one when its certificate expires does the same, a little later.
- **Cost:** Replacing an authority in one step now interrupts its connections until both sides have the new files. Each read and write checks a flag.
- **Not part of it:** The report also listed that a malformed rules file leaves the previous rules in force, and that a node without rules or TLS restricts nobody. Those are the documented settings.
- **Test:** `removal_of_an_authority_closes_its_connections_and_no_others` and `leader_stops_replicating_to_a_peer_whose_authority_is_removed` in `crates/xalog/tests/end_to_end/tls/reload.rs`. The first replaces the last assertion of `a_node_reloads_its_files_and_keeps_the_previous_ones_while_they_are_unusable`, which expected a client of the removed authority to commit.
