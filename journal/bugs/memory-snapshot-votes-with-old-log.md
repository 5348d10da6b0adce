# A member that is restored from a memory snapshot can vote with an old log

Status: open
Rank: 2
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

A member that is restored from a memory snapshot votes with an old log, which loses commits, unless `/dev/vmclock0` has a generation counter. [journal/bugs/k11-memory-snapshot-keeps-admission.md](../../journal/bugs/k11-memory-snapshot-keeps-admission.md).

Observed in simulation: `history_point_reveals_the_vote_of_a_member_that_is_restored_from_a_memory_snapshot`. Operator: yes, with hypervisor snapshots that include memory. A partial fix, and a proof. Untried and rejected: drop the admission after a clock jump.
