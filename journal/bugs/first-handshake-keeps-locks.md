# A coordinator that opens beside a hung node keeps locks on healthy nodes for 6 s under `run_with_retries`

Status: open
Rank: 4
Scripts: clients/first-handshake-keeps-locks

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** other promise. Keys on healthy nodes are unavailable for 6 s after each start of an application.

**Promise:** promise (a) (docs/coordinator.md: a transaction rolls back "when one of its nodes has been silent for 150 to 200 ms, so that it keeps no locks on the others"), and promise (b) (a node that is down fails only the transactions that use it).

**Trigger:** an ordinary fault. An application starts while one node is paused. A booking runs `execute` on a healthy node, and then uses the paused one.

**Expected:** the attempt is rolled back after about 0.2 s. **Got:** its key stays locked for 6.0 s, until the first connection's keepalive fails. A read of it gets `LOCK_CONFLICT` after 3 s.

**Runs:** 4 of 4; control (the pause begins after the coordinator has connected) 0 of 3.

**Cause:** `crates/xalog-coordinator/src/protocol/branches.rs:196`. `add_participants` waits for the endpoint's whole first attempt, and at line 200 for its stream's handshake. Neither wait consults the failure detector, even if the transaction holds locks.

**Suggested fix:** for a retried transaction that has branches, end both waits after 200 ms with `Unavailable`.

**Test:** [`reproductions/clients/first-handshake-keeps-locks`](../../reproductions/clients/first-handshake-keeps-locks/run), which is expected to fail.

The promises:

- (a) `run_with_retries` never repeats an attempt that may have committed, rolls back when a node is silent for 150 to 200 ms, and gives up once queueing has taken half of the remaining time.
- (b) `open` does not wait for nodes, a node that is down fails only its own transactions, and coordinators with separate directories can share nodes.
