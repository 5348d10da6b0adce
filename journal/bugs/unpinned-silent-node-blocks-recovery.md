# Without a store ID, one silent node limits Narayana's recovery to one record in 10 s

Status: fixed
Scripts: java2/unpinned-silent-node-blocks-recovery

- **Found by:** a model tester, after the [fix for pinned clients](narayana-recovery-blocked-by-down-node.md).
- **Symptom:** after a restart, a healthy node got 8 logged commits over more than 50 s.
- **Cause:** each replay searched for its store, and waited for every client that did not know its own.
- **Fix:** the search waits for each client once. After that, the client's background thread connects it.
- **Test:** `SerializationTest.searchForAStoreWaitsForASilentNodeOnlyOnce`.
