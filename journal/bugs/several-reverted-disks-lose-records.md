# A group loses a record if every disk that has it is reverted at once

Status: open
Rank: 2
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

More than one disk of a group is rolled back or lost at once. A record whose every copy is rolled back is lost, and only a client's history point shows it. The disks of demoted and removed members count too. [journal/bugs/k10-two-copies-lose-a-record.md](../../journal/bugs/k10-two-copies-lose-a-record.md), [docs/replication.md](../../docs/replication.md).

Observed. `history_point_reveals_that_every_copy_of_a_record_is_rolled_back` asserts it. Operator: yes, by reverting a zone or all volumes. Real fix and proof.
