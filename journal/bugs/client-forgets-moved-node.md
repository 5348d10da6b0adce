# A client that has followed a single node to its new address forgets that address, and never reconnects after the node's restart

Status: fixed
Rank: 3
Scripts: fleet/client-forgets-moved-node

**Found by:** a model tester, on real processes.

**Severity:** hang or outage, until the JVM restarts with another endpoint.

**Promise:** docs/replication.md, "Changing the members": endpoints are updated "for their next start. A connected client learns of new voters by itself" (promise (a)).

**Trigger:** plain use. `xalog replace-member OLD NEW` moves a single node, and the operator stops OLD. A connected client sends nothing during those seconds. It then finds NEW and works. Later NEW restarts; any lost connection should do.

**Expected:** the client reconnects to NEW. **Got:** every request fails with `node OLD: cannot connect: Connection refused`.

**Runs:** 3 of 3. With the restart but without the move, 0 of 3. In two further runs, 20 of 20 idle fleets failed too. Clients that sent while OLD still ran survived, because its `NOT_LEADER` left them a hint.

**Cause:** a sole voter reports empty `member_addresses` (`list_voter_addresses`, `crates/xalog-replication/src/control/report.rs:182`). `MemberSet.recordMembers` (line 62) replaces the reported addresses by that empty list, so `isGroup()` becomes false, and `StreamOpener.openStream` tries only the configured address. Rust's `record_members` (`crates/xalog-client/src/members.rs:112`) does the same; it was not run.

**Fix:** that of [the other clients](client-forgets-moved-sole-voter.md).

**Test:** `storeIsFoundAtTheReportedAddressAfterItsSoleVoterHasReportedNoMember`, which failed without the fix. The tester's script passes.

The promises:

- (a) With `watch_members`, the node repeats its `GetStoreInfo` response whenever `member_addresses` or `has_old_votes` (an ordered ID in doubt for 1.5 to 2 s) changes.
