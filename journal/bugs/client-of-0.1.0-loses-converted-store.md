# After the documented conversion of a 0.1.0 store, its first change of leader cuts off every 0.1.0 application

Status: open
Rank: 3
Scripts: upgrade/client-of-0.1.0-loses-converted-store

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage. Applications can neither book nor deliver decisions until an operator moves the leadership back.

**Promise:** promise (a) and promise (b) (docs/upgrade.md): upgrade from 0.1.0 "store by store under load", give the clients all addresses, and upgrade applications last.

**Trigger** (plain use): a node of 0.1.0 with two mirrors is converted, and the former node then restarts once. A crash or an automatic handover would do the same. The applications cannot be upgraded yet, because new clients refuse the stores that remain.

**Expected:** applications continue, as they did after a restart of the mirrored node.

**Got:** a former mirror leads for good. Step 3 of the conversion fails: `endpoint "a+b+c" does not have the form HOST:PORT`. With the node's address, every request gets `unreachable: the leader of this group is ...`, while all three members are healthy. The script uses the 0.1.0 command line, and so its Rust client; the Python client has the same endpoint syntax.

**Runs:** 3 of 3; control (from 0.2.0) 0 of 3.

**Cause:** 0.1.0 predates groups and `NOT_LEADER`, and mirror mode, which kept the leader fixed, is gone. `scripts/check-upgrade` no longer runs 0.1.0's programs.

**Suggested fix:** tell 0.1.0 users to keep the single address, and to start the former node with `--leader-priority 1` until the applications are upgraded; or to upgrade through format 3. The script uses that flag once docs/upgrade.md names it.

**Test:** [`reproductions/upgrade/client-of-0.1.0-loses-converted-store`](../../reproductions/upgrade/client-of-0.1.0-loses-converted-store/run), which is expected to fail.

The promises:

- (a) An upgrade to 0.3.0 restarts each whole store, and a wrong order loses nothing: requests wait or fail with a message that identifies the missing step.
- (b) A node and up to four mirrors become a group with `--peer` without copying, refuse to start without it, and serve nothing if the node's disk is older than a mirror's knowledge.
