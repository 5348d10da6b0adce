# A forced removal during a membership change lost a record, and was then refused

Status: fixed
Scripts: none

- **Found by:** the group simulation, in seed 8151 of 825d9098, where it lost an acknowledged record.
- **Cause of the loss:** A and B acknowledged a record that C lacked. A began to remove B, and lost its disk. C accepted a forced removal of A, because every joint quorum needed C. That says nothing about records from before the change, or from after an end of it that C has missed.
- **First fix:** C refused unless it and the admitted voters with no later tip intersected every write quorum of each side. Seeds 240 and 8151 then never recovered, although B had every record. Modelling showed two more gaps: a heartbeat's tip may be a tick old, and B had promised nothing, so it could still elect a member that had the end of the change.
- **Fix:** a forced removal is [an election with a smaller quorum](../control-plane.md#one-voter). C collects promises, adopts the latest log, and becomes the sole voter once that quorum has stored its renewed membership.
- **Option that lost, not built:** refusing whenever a side has a write quorum without C and A needs no renewal. But it refuses every change between three of five voters and all five, and it is safe only while A is really gone.
- **Still refused, rightly:** if A was the only voter of a side, or the other side's voters have restarted or do not answer. Then nothing shows who has the last record.
- **Test:** `crates/xalog-replication/src/control/tests/forced_removal.rs`, with four planted bugs, and `HAS_FORCED_REMOVAL` in the Spin model, with five mutations.
