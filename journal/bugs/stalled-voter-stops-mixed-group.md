# An idle leader's restart beside a stalled voter stops the group if the successor runs 0.3.0

Status: open, in part
Rank: 3
Scripts: witnesses/stalled-voter-stops-mixed-group, uploads/idle-stalled-voter-stops-mixed-group

- **Found by:** a model tester, on real processes. A group of only 0.3.0 stops too.
- **Symptom:** An upgraded leader is restarted with SIGTERM, without `--safe-to-stop`, while one voter's disk has stalled and another runs 0.3.0. No commit succeeds until the disk returns. Nothing is lost.
- **Cause:** [A stalled voter had become a witness](shutdown-beside-unnoticed-stall-stops-store.md), so no shutdown demoted it any more. But the witnesses of a leader of 0.3.0 must store its epoch. Under load that was a regression.
- **Fixed part:** While a responsive voter runs 0.3.0, the leader's shutdown demotes a voter that reports a stalled log, if the restart needs that. Commits resume after 0.6 s.
- **Cost:** In such a group, the leader's shutdown also demotes a voter whose write has only taken 2 s. It cannot stand in for that leader, and returns once it has stored the next leader's membership.
- **Still open:** The leader knows of no stall if the group is idle, if the stall is younger than 2 s, or if the stalled voter runs 0.3.0 too. The successor's rule cannot be changed.
- **Tried:** A disk probe at the shutdown shows an idle voter's stall, but [demoted a slow voter](idle-leader-stop-demotes-slow-voter.md), and was undone.
- **Why no timeout helps:** Until its write ends, a slow voter sends what a stalled one does, and the leader cannot know whether its own process will return. Demoting stops the store if the voter is slow and the leader stays down. Not demoting stops it if the voter has stalled and the leader returns. Only the successor's rule serves both.
- **Test:** `only_the_shutdown_of_a_leader_demotes_a_stalled_voter_beside_one_of_release_0_3_0` in `crates/xalog-replication/src/control/tests/silent_members.rs`, which failed without the fix. The open part needs the old release, so the script `reproductions/uploads/idle-stalled-voter-stops-mixed-group` in commit 4f113357 shows it.
