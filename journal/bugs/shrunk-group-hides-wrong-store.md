# After a group has shrunk to one node, a connected client reports another store as a retryable outage

Status: fixed
Scripts: streams/shrunk-group-hides-wrong-store

**Found by:** a model tester, on real processes.

**Severity:** wrong error class. No request reaches the other store.

**Trigger:** a single node gets a second voter, which is removed again and stopped. Later the node starts on a new store. The Python client has one address and a pinned store ID.

**Expected:** `StaleStoreError` at once. **Got:** a retryable `UnavailableError`, "no member leads", after 3 s on each call. Its text includes the refusal.

**Runs:** 2 of 2. Control (no change of members) 0 of 1.

**Regression:** of 6b4bc76b. The client of 923b93b0 raises `StaleStoreError`. Java and Rust have the same rule, by reading.

**Cause:** `record_members` keeps the removed member for good, so one refusal of two addresses is no majority in `_combine_failures`.

**Fix:** in all three clients, an empty list leaves only the address at which the latest search found the leader.

**Test:** `test_client_forgets_the_members_that_a_single_node_has_removed`, which failed without the fix. Java has `formerMembersAreForgottenOnceAConfiguredAddressServesAlone`.
