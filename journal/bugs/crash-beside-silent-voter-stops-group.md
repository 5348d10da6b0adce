# A survivor's crash beside a silent voter stops a group of three

Status: open
Rank: 3
Scripts: none

- **Found by:** the model that fixed [the demotion of paused voters](pause-then-loss-stops-group.md), which recorded it as a cost. A model tester showed that the proof covers less.
- **Symptom:** one voter's machine is silent, and another member crashes and restarts. Nothing is served until that machine returns, or `admit-member`. If the survivor's disk is lost instead, the store needs `accept-data-loss`. 0.3.0 served after the crash, and a forced removal sufficed for the loss.
- **Cause:** the silent voter keeps its vote, so the restarted member has no witness.
- **Tried:** demoting it is the earlier bug, which needs only a pause and one failure. [No protocol serves in both cases](../demotion.md#only-with-evidence) if the survivor's machine restarts. After a crash of only its process, a record in that machine's memory, as in `/run`, could show that its disk has lost nothing. That is not built.
- **Test:** `a_survivor_restarts_after_a_crash_of_its_process_beside_a_silent_voter` in `crates/xalog-replication/src/control/tests/silent_members.rs`, which is expected to fail.
