# `xalog status` counts another store that serves on one address of a group

Status: fixed
Scripts: core/status-counts-another-store

- **Found by:** a model tester, on real processes.
- **Symptom:** it exits with 0 for a group without a leader, and shows the other store's figures.
- **Cause:** any address that was `serving` counted.
- **Fix:** for several addresses, it searches for the leader as a client does. An address that serves any other store is shown as `refused`.
- **Cost:** one more round trip for each group, and the client's connection timeout while it has no leader.
- **Test:** `commands_ignore_another_store_at_one_address_of_the_endpoint` in `crates/xalog/tests/replication/membership.rs`.
