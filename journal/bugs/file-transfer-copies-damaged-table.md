# A file transfer copies a damaged index table to the followers

Status: open
Scripts: none

- **Found by:** the group simulation, while it accepted the `OVERLOADED` of an index repair only on a member whose own tables it had damaged. 27 of about 1,400 seeds failed, among them 26, 48, 97 and 179.
- **Symptom:** a leader's table is damaged before a follower has received it. After a failover, that follower answers `OVERLOADED` for the table's keys until it has repaired the table. No run lost data or gave a wrong answer.
- **Cause:** a follower does not verify the blocks of a table that it receives, as a backup does, and [does not scrub its tables](../index-repair.md). The leader sends an unreadable table as zeros.
- **Fix:** none yet. The follower could verify each table and send `CheckTable`. Its catch-up must not then wait for a repair that may fail, because the log matters more than derived data.
- **Test:** on be0f726b with b2193e06 cherry-picked, remove the call of `propagate_table_damage` in `crates/xalog-simulation/src/group.rs`, and run `xalog-simulation --group --trace 179`. Members 0 and 3 get damaged tables, and member 2 refuses a request.
