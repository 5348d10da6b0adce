# A damaged node discarded intact, acknowledged batches as an unconfirmed tail

Status: open, in part
Scripts: mirrors/known-k7-short-tail-is-discarded (K7), core1/damaged-identity-hides-confirmed-records

- **Found by:** reasoning before 0.2.0; a model tester then showed it on real processes.
- **Symptom:** the node's manifest was damaged, and its only mirror rolled back by a few batches. The node replaced its own copy, which had them intact.
- **Cause:** fewer than 33 batches without a marker were taken for unconfirmed.
- **Fix:** after the promises, the node appends its intact batches that continue the latest log to that mirror, and only then fetches the snapshot. Keeping them is right whether or not they were acknowledged. If damage lies between them and the mirror's tip, the start fails. A node that has lost its identity takes the salt from a mirror; before, it saw none of its batches and overwrote any number. Always refusing would have made every damaged start after a crash under load manual.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`, `a_damaged_node_keeps_the_intact_batches_that_its_mirror_lacks`.

K7 had two more triggers, which remain: every mirror is rolled back and a node has started on them since, or a wrong `admit-member`. The newer disk then has up to 32 batches without a marker that a later epoch has superseded. Every ordinary failover under load leaves the same bytes, where those batches were never acknowledged, and they cannot be merged. Refusing them would make the return of each old leader manual.

The first of these is `a_newer_disk_keeps_its_last_batches_after_a_start_on_older_disks` in `crates/xalog-simulation/tests/simulation/mirror_open_bugs.rs`, which is expected to fail. The wrong `admit-member` has no test.
