# A connected client forgets a sole voter's new address, and never reconnects after that node's next restart

Status: fixed
Rank: 3
Scripts: groups/client-forgets-moved-sole-voter

**Found by:** a model tester, on real processes.

**Severity:** outage of the application, until it is restarted with a new endpoint.

**Promise:** promise (a) (docs/replication.md: "A connected client learns of new voters by itself"; endpoints are updated "for their next start").

**Trigger:** plain use. `replace-member OLD NEW` moves a single node, and OLD is stopped. A Python client with the endpoint OLD follows, and reads from NEW. Then NEW restarts. A forced removal whose survivor is not in the endpoint has the same effect.

**Expected:** the client reconnects. **Got:** it tries only OLD, and every call fails with "Connection refused".

**Runs:** 4 of 4; control (a second voter is added first) 0 of 4. In other runs, 16 of 16 clients that were idle during the move failed, and 3 of 16 busy ones. A busy client usually keeps a `NOT_LEADER` hint.

**Cause:** a sole voter reports empty `member_addresses` (`xalog-replication/src/control/report.rs:182`), and the client overwrites its learned addresses with that (`clients/python/src/xalog/_members.py:125`, `_connection.py:191`). By reading, so do the Rust client (`members.rs`, `record_members`) and Java (`MemberSet.java:63`).

**Fix:** in all three clients, an empty `member_addresses` leaves the address at which the latest search found the leader. Keeping the whole previous list came first, and [hid a wrong store](shrunk-group-hides-wrong-store.md).

**Test:** `a_client_remembers_the_new_address_of_a_single_node_across_its_restart` and its Python version, which failed without the fix. The tester's script passes.

The promises:

- (a) A connected client learns of new voters by itself, and a new one needs the store ID once half of its endpoint's addresses are no longer members.
