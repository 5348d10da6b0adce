# The leader's restart with SIGTERM stops an idle store if one follower's disk has stalled

Status: fixed
Scripts: none

- **Found by:** the model that fixed [the same bug under load](handover-beside-stalled-voter-stops-store.md), by reading. 0.3.0 has it too.
- **Symptom:** The former leader is not admitted until that disk recovers. `--safe-to-stop` refuses beforehand, unless the stall is younger than 2 s.
- **Cause:** A witness had to store the leader's epoch and version, which a stalled disk cannot. The shutdown therefore had to notice the stall and demote that voter, but here its first write is the successor's epoch.
- **Tried:** In 21332140 the shutdown requested [a disk probe](safe-to-stop-counts-frozen-follower.md), and a voter was demoted if that took 2 s. That [demoted a slow voter](idle-leader-stop-demotes-slow-voter.md), and is undone.
- **Fix:** A witness only has to show that it knows no successor, which it can do from memory. So any voter counts that answers without a later promise (`WITNESS_PROMISE`), and no shutdown demotes a stalled voter any more. `group.pml` passes with that rule in all bounds of `model/check`, including old and empty disks, five voters and `admit-member`, and refutes a witness with a later promise.
- **Second cause:** On real processes the store still stopped if the leader chose the stalled voter as its successor. It exited after 2 s, before that campaign timed out. It now stays for up to 3 s more while a candidate answers, and a stopping member ranks last among the admitted candidates.
- **Cost:** Such a shutdown pauses commits for about 3 s. [A successor of release 0.3.0](stalled-voter-stops-mixed-group.md) accepts no such witness. The leader's crash beside it, or a stall of the successor after its election, remains [a failure and a restart](failure-and-restart-stop-group.md).
- **Test:** `a_leader_restarts_after_a_shutdown_beside_an_idle_voter_with_a_stalled_disk` in `crates/xalog-replication/src/control/tests/silent_members.rs`, and `idle_leader_restarts_after_a_shutdown_beside_either_voter_with_a_stalled_disk` in `crates/xalog-simulation/src/group/directed_tests/availability.rs`, which failed without the fix. `a_voter_with_a_later_promise_is_no_witness` fails with the planted bug `control-witness-has-later-promise`.
