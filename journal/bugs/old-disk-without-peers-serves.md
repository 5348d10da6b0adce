# A member's disk from its time as a single node serves old rows if it starts without `--peer`

Status: open
Rank: 2
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** A member restarts without `--peer`, on a disk from its time as a single node. It serves old rows and acknowledges writes, beside the real group. Reverting a whole VM reverts its flags too.
- **Proof:** In one run, a single node is killed at time t and restarts. In the other, members are added after t, and the node restarts on its image of t while they are silent. Its disk, flags and messages are equal, and the first run must serve. [Members that called it](old-disk-from-before-add-mirror-serves-alone.md#why-the-node-cannot-tell) could be later than the first client. A client's history point, or `--peer`, tells the runs apart.
- **Test:** The expected failure `a_disk_from_the_time_as_a_single_node_serves_no_old_row_without_peers` in `xalog/tests/replication/outdated_copies.rs`.
