# A member that is restored from a memory snapshot can vote with an old log

Status: open
Rank: 2
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** A member that is restored from a memory snapshot votes with an old log, which loses commits, unless `/dev/vmclock0` has a generation counter or the leader is still alive.
- **Proof:** [A pause and a restore](k11-memory-snapshot-keeps-admission.md#proof) leave both survivors the same memory and disks. After the pause they must elect a leader. A clock jump cannot separate the runs, since a pause has the same. Waiting for the third member in both was once the rule, and stopped groups after an ordinary pause and failure.
- **Test:** The expected failure `member_that_is_restored_from_a_memory_snapshot_elects_no_leader_without_its_commits` in `xalog-simulation/src/group/directed_tests.rs`. The test beside it shows that a history point reveals the loss.
