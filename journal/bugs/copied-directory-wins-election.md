# A leftover process with a member's ID wins an election beside the leader

Status: fixed
Scripts: groups/copied-directory-wins-election

- **Found by:** a model tester, on real processes.
- **Symptom:** a copy of a member's directory keeps running, and a partition follows. Both sides acknowledge writes, and the group then has two histories.
- **Cause:** a request with a member's ID counted as that member's whenever its address was silent. So the leader admitted a copy, and a voter elected one. A process also stayed admitted after another had replaced it at its address.
- **Fix:** [one process for each ID](../single-process.md), which also has the options that lost.
- **Cost:** up to 30 bytes for each member in a heartbeat. A candidate gets a vote only from a member that has reached it since its start.
- **Tests:** `crates/xalog-replication/src/control/tests/copies.rs`, `model/copies.pml`, the simulation's fault `StartCopy`, and `recordcheck -faults run-copy`.
- **Changed test:** `removed_member_gets_no_vote_for_its_old_membership` ended by giving the removed member's request the current membership, and expected a vote. It now asks as the new member, whose request must fail with the old membership and succeed with the current one.
