# A forced removal during a membership change can be refused

Status: open
Scripts: none

- **Found by:** the group simulation, in seed 8151 of 825d9098, where it lost an acknowledged record. The loss is fixed.
- **Cause of the loss:** A and B acknowledged a record that C lacked. A began to remove B, and lost its disk. C accepted a forced removal of A, because every joint quorum needed C. That says nothing about records from before the change, or from after an end of it that C has missed.
- **Fix:** the member and the admitted voters that answer with no later tip must also intersect every write quorum of each side. The rule only adds refusals, and is not in the Spin model.
- **Still open:** in that case C refuses, and so does B, which no quorum needs. The operator must run `xalog accept-data-loss` on B, although it has every record. C could first adopt B's log, as in an election. The simulation reports "the group does not recover".
- **Test:** `no_member_forces_a_removal_if_only_one_side_of_a_change_requires_it` in `crates/xalog-replication/src/control/tests.rs`.
