# A converted node with two mirrors kept a write quorum of three of three while one address of `--peer` had not joined

Status: fixed
Scripts: upgrade/conversion-keeps-unanimous-quorum

- **Found by:** a model tester, on real processes.
- **Symptom:** The loss of any one member stopped commits.
- **Cause:** `plan_voters` keeps the write quorum for a joining member, which may be an emptied voter. It also counted the placeholder for an address at which no directory had answered.
- **Fix:** A placeholder's ID has its upper 32 bits set, and it does not count. To 0.3.0 that is an ordinary ID, so no format changes. A placeholder that 0.3.0 has stored still counts until `remove-member`.
- **Option that lost:** Counting only members that the leader has heard. Four voters with an emptied one that is down would then commit on two disks.
- **Test:** `a_conversion_lowers_its_write_quorum_although_a_peer_has_not_joined` in `crates/xalog-replication/src/control/tests/upgrade.rs`, which failed without the fix.
