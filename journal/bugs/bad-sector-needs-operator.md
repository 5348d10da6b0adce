# A bad sector in the only header of a sealed segment needs an operator if a sole voter with a learner restarts

Status: open, in part
Rank: 3
Scripts: none

- **Found by:** a model tester reported the first two cases as leads. A sweep over every block of a simulated store found the third. Nothing is lost in any of them.
- **After the log's end, without mirrors (fixed):** the node did not start until the block was overwritten, because the block might have hidden [confirmed batches](read-error-cuts-confirmed-batches.md). [`log/synced`](../synced-position.md) now excludes that, if both of its blocks are intact, the later one has the incarnation of the last readable batch, and the replay has reached it. The start then zeroes the block as a torn tail. Neither 0.3.0 nor a leader with followers records its batches there, so the store must have format 5, and must never have had followers. A group repairs such a member instead. Cost: one more sync at a single node's start, which records its incarnation.
- **In a dead value, without mirrors (fixed):** the cleaner could not read the batch, so the segment stayed.
- **In the only header of a sealed segment, with mirrors (fixed, except for one case):** its rows gave `DATA_CORRUPTED` until the operator moved the segment out and restarted the node. That is a segment of one batch, up to 1 MiB. A mirror may have another leader's segment of that name, and only a header or equal bytes tell the two apart. The leader now uses the incarnation that it read from that header for an earlier file set. If it has not read it, it [transfers the leadership](leader-of-two-keeps-damaged-segment.md); the failed read had prevented that too.
- **Still open:** A sole voter that has restarted since the damage has neither that incarnation nor a successor. Accepting the copy of a follower that has a cleaning budget for the segment was rejected: the budget outlasts a session, so the follower may have returned with an old disk, and a wrong copy would return another leader's bytes. Left to try: list each sealed segment's incarnation in the manifest, which changes its format.
- **Fix:** The cleaner reads zeros for an unreadable block, as `verify` does. Every record and live value must still pass its checksum. If one does not, the pass reports the failed read and not corruption, so it is retried. Cost: after a failed read, the cleaner reads that range block by block. The first version [recycled the file](cleaner-recycles-bad-sector.md). On real processes, with ext4 on a loop device that returns `EIO` for one block, a dead value's segment was cleaned and backed up. With the block in a live value, a prepared value or a record, the segment stayed, and every row was intact once the block was readable.
- **Test:** In `crates/xalog-engine/tests/engine/read_errors.rs`, `a_segment_with_a_bad_sector_in_a_dead_value_is_cleaned`, `the_cleaner_loses_nothing_at_an_unreadable_block`, `a_node_starts_with_a_bad_sector_after_the_end_of_its_log` and `a_node_does_not_start_if_a_bad_sector_may_hide_an_acknowledged_batch`. In `crates/xalog-simulation/src/group/directed_tests/damage.rs`, `a_leader_repairs_a_bad_sector_in_the_only_header_of_a_sealed_segment`, and the expected failure `a_restarted_sole_voter_repairs_a_bad_sector_in_the_only_header_of_a_sealed_segment`. The first and third case were fixed on the simulated disk only.
