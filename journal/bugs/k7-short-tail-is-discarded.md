# A damaged node discarded intact, acknowledged batches as an unconfirmed tail

Status: closed; what remains is outside the [assumptions](../../docs/guarantees.md#assumptions)
Scripts: mirrors/known-k7-short-tail-is-discarded (K7), core1/damaged-identity-hides-confirmed-records

- **Found by:** reasoning before 0.2.0; a model tester then showed it on real processes.
- **Symptom:** the node's manifest was damaged, and its only mirror rolled back by a few batches. The node replaced its own copy, which had them intact.
- **Cause:** fewer than 33 batches without a marker were taken for unconfirmed.
- **Fix:** after the promises, the node appends its intact batches that continue the latest log to that mirror, and only then fetches the snapshot. Keeping them is right whether or not they were acknowledged. If damage lies between them and the mirror's tip, the start fails. A node that has lost its identity takes the salt from a mirror; before, it saw none of its batches and overwrote any number. Always refusing would have made every damaged start after a crash under load manual.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`, `a_damaged_node_keeps_the_intact_batches_that_its_mirror_lacks`.

## A newer disk after a start on older ones

Every mirror is rolled back, and a node has started on them since. The newer disk then has up to 32 batches without a marker that a later epoch has superseded. A replaced node with unconfirmed batches has the same bytes, so they were discarded.

The first verdict, that refusing them would make every failover manual, holds only for a group. A node with mirrors always adopts its own tail, unless another directory has served since, and that takes an operator anyway. So its start now refuses every superseded record, and changes neither copy. The cost: a replaced node that had unconfirmed records must be emptied before it takes the store back. `membership.pml` has the new rule, and the test is `a_newer_disk_keeps_its_last_batches_after_a_start_on_older_disks` in `mirror_witness.rs`.

## What remains, in a group

A leads, and C is cut off. A's last batch b has no marker, and A crashes.

- **One.** B never received b. B and C elect a leader, and A returns.
- **Two.** B confirmed b, and A acknowledged it. B is rolled back to the moment before b, and the operator runs `admit-member --accept-data-loss-risk` on it. B and C elect a leader, and A returns.

If B restarts and is admitted by hand in One too, all disks and messages are equal, and A discards b in both. The operator has then stated that B lost nothing. Without that command, it takes old disks of both A and B, after which all three vote. A's newer disk then looks like that of any leader which failed under load, and a refusal would leave the group with two members after each such failover, until an operator came. Saving each discarded tail in a file would not restore the commit, since the successor has reused its keys and sequence numbers. No fix is left to try.

`newer_disk_keeps_only_a_long_tail_after_an_election_on_older_disks` in `crates/xalog-simulation/src/group/directed_tests/old_disks.rs` shows the case with two old disks.
