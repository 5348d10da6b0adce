# The leader's restart with SIGTERM stops an idle store if one follower's disk has stalled

Status: open
Rank: 3
Scripts: none

- **Found by:** the model that fixed [the same bug under load](handover-beside-stalled-voter-stops-store.md), by reading. 0.3.0 has it too.
- **Symptom:** The former leader is not admitted until that disk recovers. `--safe-to-stop` refuses beforehand, unless the stall is younger than 2 s.
- **Cause:** A follower announces a stall only once a write has blocked its log for 2 s. Here its first write is the successor's epoch.
- **Tried:** In 21332140 the shutdown requested [a disk probe](safe-to-stop-counts-frozen-follower.md), and a voter was demoted if that took 2 s. That [demoted a slow voter](idle-leader-stop-demotes-slow-voter.md), and is undone.
- **Left to try:** A probe with one sync.
- **Test:** `a_leader_restarts_after_a_shutdown_beside_an_idle_voter_with_a_stalled_disk` in `crates/xalog-replication/src/control/tests/silent_members.rs`, expected to fail.
