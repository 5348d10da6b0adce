# A survivor's crash beside a silent voter stops a group of three

Status: open
Rank: 3
Scripts: none

- **Found by:** the model that fixed [the demotion of paused voters](pause-then-loss-stops-group.md), which recorded it as a cost. A model tester showed that the proof covers less.
- **Symptom:** one voter's machine is silent, and another member crashes and restarts. Nothing is served until that machine returns, or `admit-member`. If the survivor's disk is lost instead, the store needs `accept-data-loss`. 0.3.0 served after the crash, and a forced removal sufficed for the loss.
- **Cause:** the silent voter keeps its vote, so the restarted member has no witness.
- **Tried:** demoting it is the earlier bug, which needs only a pause and one failure. [No protocol serves in both cases](../demotion.md#only-with-evidence) if the survivor's machine restarts.
- **Proof for a crash of only the process:** a record in the machine's memory, as in `/run`, could show that the disk has lost nothing, and let the next process keep the admission. But A leads, and B crashes. In one run C is dead. In the other, C and a snapshot of B are cut off from A, the operator rightly runs `admit-member` on the snapshot, and both commit. B then restarts on its first machine, with the same disk and record in both runs. We tried this on the control plane's test cluster, with a paused process as the most exact such record: A acknowledged a second history. With today's restart it did not.
- **Test:** `a_survivor_restarts_after_a_crash_of_its_process_beside_a_silent_voter` in `crates/xalog-replication/src/control/tests/silent_members.rs`, which is expected to fail.
