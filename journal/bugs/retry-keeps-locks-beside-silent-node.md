# After one `Unavailable` attempt, `run_with_retries` no longer rolls back for a silent node, and keeps its locks on healthy nodes for 6 s

Status: open
Rank: 4
Scripts: clients/retry-keeps-locks-beside-silent-node

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** other promise. Keys on healthy nodes are unavailable for 6 s instead of 0.2 s.

**Promise:** promise (a) (docs/coordinator.md: "Under `run_with_retries`, a transaction rolls back when one of its nodes has been silent for 150 to 200 ms, so that it keeps no locks on the others"). The manual names no exception.

**Trigger:** two ordinary faults in turn. One node pauses for 0.8 s, so the booking's first attempt is rolled back. During its retry, another node goes silent. A node that stalls twice has the same effect, for every booking that arrived during its first stall (by reading).

**Expected:** the healthy node's key is free after about 0.2 s. **Got:** it stays locked for 5.7 s, until the connection's keepalive fails.

**Runs:** 4 of 4; control (no earlier pause) 0 of 4, with 0.2 s.

**Cause:** `crates/xalog-coordinator/src/retry.rs:69` sets `FailurePolicy::Avoid` for all later attempts, and `scheduling/admission.rs:88` then skips the check for every node. That is meant for a transaction whose own large request has blocked the stream, but applies to any size and any node.

**Suggested fix:** use `Avoid` only for the node that failed, and only if the request to it was large. Otherwise document the exception.

**Test:** [`reproductions/clients/retry-keeps-locks-beside-silent-node`](../../reproductions/clients/retry-keeps-locks-beside-silent-node/run), which is expected to fail.

The promises:

- (a) `run_with_retries` never repeats an attempt that may have committed, rolls back when a node is silent for 150 to 200 ms, and gives up once queueing has taken half of the remaining time.
