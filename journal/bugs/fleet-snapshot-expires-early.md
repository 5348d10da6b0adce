# A fleet's snapshot can expire after only three quarters of its timeout without a read

Status: fixed
Scripts: history/fleet-snapshot-expires-early

- **Found by:** a model tester, on real processes.
- **Symptom:** A read got `SNAPSHOT_EXPIRED`, "it was not used for 20s", 17 s after a read of another store.
- **Cause:** A read renews the other stores only once a quarter of the timeout has passed, and the stores got the unchanged timeout.
- **Fix:** For several stores, the three clients request five quarters of the timeout.
- **Options that lost:** A renewal at each read would multiply the requests by the number of stores.
- **Cost:** An abandoned fleet snapshot lasts a quarter longer.
- **Test:** `fleet_snapshot_has_its_renewal_interval_on_top_of_its_timeout` in `crates/xalog/tests/replication/change_feed.rs`, and its twins in Java and Python.
