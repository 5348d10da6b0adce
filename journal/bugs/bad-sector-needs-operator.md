# A bad sector needs an operator in three places, although it has taken no live data

Status: open, in part
Rank: 3
Scripts: none

- **Found by:** a model tester reported the first two cases as leads. A sweep over every block of a simulated store found the third. Nothing is lost in any of them.
- **After the log's end, without mirrors:** the node does not start until the block is overwritten. The start searches the rest of the head segment, and the first block of each later one, for proof that the batch at the end was synced. In one execution the unreadable block was never written. In the other, the disk has zeroed a confirmed batch shortly before a crash, and the unreadable block is the header of the next one, or the batch itself. All readable bytes are equal, so starting would [cut confirmed batches](read-error-cuts-confirmed-batches.md). That proof no longer holds: [`log/synced`](../synced-position.md) differs in the two. Left to try: start if both of its blocks are intact and name the last readable record, on a store of format 5 that has never had followers. The runbook's procedure now reports any loss.
- **In a dead value, without mirrors (fixed):** the cleaner could not read the batch, so the segment stayed.
- **In the only header of a sealed segment, with mirrors:** its rows give `DATA_CORRUPTED` until the operator moves the segment out and restarts the node. That is a segment of one batch, up to 1 MiB. A mirror may have another leader's segment of that name, and only a header or equal bytes tell the two apart. Left to try: accept the copy of a mirror that has installed a snapshot of this node with that segment.
- **Fix:** The cleaner reads zeros for an unreadable block, as `verify` does. Every record and live value must still pass its checksum. If one does not, the pass reports the failed read and not corruption, so it is retried. Cost: after a failed read, the cleaner reads that range block by block. The first version [recycled the file](cleaner-recycles-bad-sector.md). On real processes, with ext4 on a loop device that returns `EIO` for one block, a dead value's segment was cleaned and backed up. With the block in a live value, a prepared value or a record, the segment stayed, and every row was intact once the block was readable.
- **The other two cases** have no fix that is small and safe. A mark of a clean stop changes the format, and must be withdrawn durably before the next write, also on a full volume; it would not help after a crash. Accepting a sealed segment without a header needs a record of which mirror has which output, and a wrong copy would return another leader's bytes. The runbook has a procedure for each. The first was run on that loop device, with `dd conv=noerror,sync`; the second was not.
- **Test:** In `crates/xalog-engine/tests/engine/read_errors.rs`, `a_segment_with_a_bad_sector_in_a_dead_value_is_cleaned`, `the_cleaner_loses_nothing_at_an_unreadable_block`, and the expected failure `a_node_starts_with_a_bad_sector_after_the_end_of_its_log`. In `crates/xalog-simulation/tests/simulation/followers/damage.rs`, `a_bad_sector_in_the_only_header_of_a_sealed_segment_is_repaired` passes on a group of two whose leader restarts. Without a restart, the third case remains.
