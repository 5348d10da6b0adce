# A member's disk from its time as a single node serves old rows if it starts without `--peer`

Status: open
Rank: 2
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

A member without `--peer` on a disk from its single-voter time serves old rows and acknowledges writes, beside the real group. [docs/replication.md](../../docs/replication.md), [journal/bugs/old-disk-from-before-add-mirror-serves-alone.md](../../journal/bugs/old-disk-from-before-add-mirror-serves-alone.md) (status "fixed").

Observed with mirrors. No test; `a_disk_from_the_time_as_a_single_node_waits_for_its_peers` covers only a start with the flag. Operator: yes, since reverting a whole VM also reverts its flags. A real fix with the flag; proof for the case without it.
