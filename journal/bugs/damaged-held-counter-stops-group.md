# A group never serves again if a rebuild finds a held counter damaged on every copy

Status: open
Rank: 3
Scripts: record/damaged-held-counter-stops-group

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage (rare).

**Promise:** promise (a), `docs/contention.md`: "If a rebuild finds a held counter's value damaged, its holders can still be decided". promise (b), `docs/runbook.md`: with a value that is damaged on every copy, "The group keeps serving".

**Trigger:** a rare fault. A branch in doubt holds a counter that another branch has incremented since. The cleaner has moved that value, it is damaged on every copy (`add-member` copies a single node's damage), and `index/` is deleted, as the runbook advises for an index fault.

**Expected:** as on a single node: the store serves, the holder commits, and only that key gets `DATA_CORRUPTED`.
**Got:** no leader. Each winner rebuilds, logs `the copy is damaged, and does not count until the leader has repaired it`, and another election starts: about 370 in 40 s. Every key and every branch in doubt is unavailable.

**Runs:** 3 of 3; control (the same on a single node) 0 of 3.

**Cause:** `crates/xalog-engine/src/recovery/counter_recovery.rs:98` accepts the damage only `if !has_followers`. Otherwise the start fails "and is repeated with a follower's copy", for ever if no follower has one. `damaged-heuristic-value-stops-group` has the same pattern in other code.

**Suggested fix:** once the repair has found the batch lost on every copy, repeat the start as a single node would.

**Test:** [`reproductions/record/damaged-held-counter-stops-group`](../../reproductions/record/damaged-held-counter-stops-group/run), which is expected to fail.

The promises:

- (a) If a rebuild finds a held counter damaged, its holders can still be decided.
- (b) A value damaged on every copy stops neither the group, a new member nor `clean --segment`, and a group elects a leader although each copy has different damage after its checkpoint, except in the known cases.
