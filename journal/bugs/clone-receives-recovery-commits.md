# A store is connected at an endpoint that is pinned to another

Status: fixed
Scripts: clients/clone-receives-recovery-commits, coordinator/exchanged-disks-stay-refused

- **Found by:** a model tester.
- **Symptom:** A copy at another store's endpoint received recovery's commits, and its history point then made the original stale. Exchanged disks stayed refused after they were put back.
- **Cause:** A known store was connected before the pin was checked, on the belief that an ID names one copy. The endpoint was then never probed again.
- **Fix:** The pin is checked first, and a refused endpoint is probed afresh. A new endpoint is also refused if its store is pinned at another listed one. Cost: exchanged disks are not recovered until they are put back or repinned.
- **Test:** `crates/xalog-coordinator/tests/in_process/pins.rs`, `copy_of_a_store_at_another_endpoint_receives_no_decision` and `running_coordinator_uses_exchanged_disks_once_they_are_put_back`.
