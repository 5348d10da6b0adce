# A removed member with an unacknowledged batch keeps the sole voter from starting

Status: fixed
Scripts: none

- **Found by:** the group simulation, in seed 78001372 of eaf16dcd. It was the only failure in 20,029 schedules.
- **Symptom:** The sole voter removes its learner, and loses power during a stalled sync. The learner still runs, and `--peer` still names it. The voter then waits for ever: "it has a later state than the sole voter, whose disk may be old". Nothing is lost.
- **Cause:** A leader sends a batch before its own sync, so a member's tip may be later than the leader's. `SOLE_VOTER_PEERS` accepted that of a listed peer, but not of one that had just been removed.
- **Fix:** The tips are compared only if neither directory lists the other. A peer that lists the voter has a membership of the same group, so its version shows whether the group has grown since the voter's disk was written. The Spin model has always relied on the version alone.
- **Test:** `a_sole_voter_starts_beside_a_removed_peer_that_has_an_unacknowledged_batch` in `crates/xalog-replication/src/control/tests.rs`.
