# A file transfer copies a damaged index table to the followers

Status: fixed
Scripts: none

- **Found by:** the group simulation, while it accepted the `OVERLOADED` of an index repair only on a member whose own tables it had damaged. 27 of about 1,400 seeds failed, among them 26, 48, 97 and 179.
- **Symptom:** a leader's table is damaged before a follower has received it. After a failover, that follower answers `OVERLOADED` for the table's keys until it has repaired the table. No run lost data or gave a wrong answer.
- **Cause:** a follower did not verify the blocks of a table that it received, as a backup does, and [does not scrub its tables](../index-repair.md). The leader sends an unreadable table as zeros.
- **Fix:** a follower verifies the checksums of each table from a leader, without decoding its entries, and refuses a damaged one. The leader then repairs it and writes a checkpoint. That repair needs a write quorum, so a catch-up that must complete one leaves the index out, and a later transfer sends it. Verifying on the leader was rejected, because its CPU limits the commits.
- **By design:** a table is accepted unverified once the leader's repair has failed, and in an adoption, whose sender repairs nothing. Refusing would stop all checkpoints or the election, and omitting the index would cost a rebuild.
- **Test:** `a_table_that_is_damaged_before_its_transfer_reaches_no_follower` in `crates/xalog-simulation/tests/simulation/followers/repair_requests.rs`. The group simulation now accepts a table's repair only on a member whose own tables it has damaged.
