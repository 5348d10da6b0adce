# One damaged byte in a heuristic decision stops a whole group for good at its next election

Status: open
Rank: 3
Scripts: record/damaged-heuristic-value-stops-group

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage.

**Promise:** promise (a). `docs/runbook.md`, "A value that is damaged on every copy": "The group keeps serving". `CHANGELOG.md`: such a value "no longer stops a group".

**Trigger:** a rare fault on one disk, then plain use. On a single node, one byte of an unforgotten heuristic decision's stored details is damaged, before the checkpoint. The node serves. `add-member` succeeds twice, and copies the damage. Then any election follows; the script runs `transfer-leadership`. Damage to all three copies of an existing group does the same.

**Expected:** a successor serves, and lists the decision without its details, as the single node does.
**Got:** no member serves again, even after a restart of all. Each winner logs `the copy is damaged, and does not count until the leader has repaired it`, and another election starts: about 150 in a minute. `Forget` and the runbook's overwrite both need a leader. The known issue covers only damage *after* the checkpoint.

**Runs:** 3 of 3; control (an ordinary row's value) 0 of 3.

**Cause:** `crates/xalog-engine/src/recovery/mod.rs:422`: with followers, `restore_heuristics` fails the start and expects a repair. Nothing ends that loop if no member has the batch.

**Suggested fix:** accept the lost details once the batch is known to be lost on every copy, or always, and repair online.

**Test:** [`reproductions/record/damaged-heuristic-value-stops-group`](../../reproductions/record/damaged-heuristic-value-stops-group/run), which is expected to fail.

The promises:

- (a) A value damaged on every copy stops neither the group, a new member nor `clean --segment`, and a group elects a leader although each copy has different damage after its checkpoint, except in the known cases.
