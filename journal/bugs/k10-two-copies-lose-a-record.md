# A node with an old disk served although a mirror had lost its copy

Status: closed; what remains is outside the [assumptions](../../docs/guarantees.md#assumptions)
Scripts: mirrors/known-k10-two-copies-lose-a-record (K10)

- **Found by:** reasoning before 0.2.0; a model tester then showed it on real processes.
- **Symptom:** the node's disk was rolled back, the mirror that had confirmed a commit was emptied, and the other lagged. The node served without the commit.
- **Cause:** a start required complete mirrors only if its own disk was visibly old, but the only mirror that could show that was the emptied one.
- **Fix:** a member that answers without its copy is treated like one that does not answer: the start waits until the operator drops it. A damaged mirror's last intact batch also shows that the node's disk is old. The cost: `drop-mirror` and `add-mirror` if the node restarts before it has refilled an emptied mirror.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`, `a_start_waits_for_a_mirror_that_has_lost_its_copy`.

## The wait is necessary

The first testers' checker restarts the node while one of two mirrors is empty, and reports this wait, because 0.2.0 promised to refill that mirror. M1 and M2 are the mirrors, and the node N is killed at time t.

- **A.** N has acknowledged nothing that M2 lacks. M1 is emptied, and N restarts.
- **B.** M2 is cut off at t instead, and N commits with M1. M1 is emptied, and N restarts on an image of time t.

All three disks are equal in both, and M2 has seen only a connection end. A start that serves in A loses a commit in B, in silence. B has two losses, which the guarantee excludes, but the node can see one of them, and the wait costs two commands without a flag. So it stays, and the manual states it. The checker passes if it applies the remedy that `xalog mirrors` prints, to the mirror that it emptied and no other.

The `--mirrored` simulation accepts this wait, and two more: for an only mirror whose last batch is damaged, and for a starting node whose only intact mirror lacks an acknowledged record. A second review found each condition exact. The simulation computes it from its own record of the faults and from the disks, and still fails if the node waits for a mirror that has lost nothing, or asks for a decision although a witness exists.

## What remains

- **A.** N is killed at time t, and restarts.
- **B.** M2 is cut off at t, and N commits with M1. N and M1 restart on images of time t.

Every disk is as it was at t in both, and A is an ordinary restart, which must serve. Only a client's history point can tell. No fix is left to try. `history_point_reveals_that_every_copy_of_a_record_is_rolled_back` in the group simulation shows B.

The same holds if N's disk is lost instead of rolled back: the images look like the mirrors of a node that was lost at t. A dropped mirror can show the difference, and [the start then waits](dropped-mirror-has-later-records.md). It shows nothing if it has no more than the image, or never learnt of its drop.
