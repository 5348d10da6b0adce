# A copied version lets an outer flush undo another thread's booking

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** An inner transaction merged a versioned order, and refreshed the copy under a lock after another thread's booking. The outer transaction then set the status: 1 slot on xalog and 0 in PostgreSQL. A regression since 0.3.0.
- **Cause:** The inner commit gave the suspended original the version of its copy, without the refreshed values.
- **Fix:** No version is copied, so the outer flush fails its version check. The merges that needed the copy [are refused](../spring-entity-changes.md#merges-of-suspended-instances).
- **Test:** `SuspendedMergeTest.refreshOfAMergedCopyDoesNotHideAConcurrentUpdate` failed without the fix.
