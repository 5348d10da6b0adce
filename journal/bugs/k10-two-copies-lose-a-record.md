# A node with an old disk served although a mirror had lost its copy

Status: open, in part
Scripts: mirrors/known-k10-two-copies-lose-a-record (K10)

- **Found by:** reasoning before 0.2.0; a model tester then showed it on real processes.
- **Symptom:** the node's disk was rolled back, the mirror that had confirmed a commit was emptied, and the other lagged. The node served without the commit.
- **Cause:** a start required complete mirrors only if its own disk was visibly old, but the only mirror that could show that was the emptied one.
- **Fix:** a member that answers without its copy is treated like one that does not answer: the start waits until the operator drops it. A damaged mirror's last intact batch also shows that the node's disk is old. The cost: `drop-mirror` and `add-mirror` if the node restarts before it has refilled an emptied mirror.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`, `a_start_waits_for_a_mirror_that_has_lost_its_copy`.

If that mirror is rolled back too, instead of emptied, every disk is as it was at one earlier time, so no start can tell. Only a client's history point can.

That remainder is `a_start_is_refused_if_every_copy_of_a_record_is_rolled_back` in `crates/xalog-simulation/tests/simulation/mirror_open_bugs.rs`, which is expected to fail.
