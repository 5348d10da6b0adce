# Two clients with one store ID receive each other's writes and commits

Status: fixed
Scripts: jta/equal-store-ids-redirect-writes, jta/restored-copy-receives-commits

- **Found by:** a model tester.
- **Symptom:** with a mistyped ID, or a client of a restored copy, a write committed on the wrong node. Narayana's replay could also go to the copy, which does not know the XID, so the record was dropped and the original's branch rolled back.
- **Cause:** equal pins counted as one node before either was checked, and a replay used any open client with the ID.
- **Fix:** `isSameRM` also requires equal endpoints. A replay uses only the clients that are registered for recovery, and registration refuses a second endpoint with the same ID. Cost: two spellings of one node's address are now two branches.
- **Test:** `XaProtocolTest.isSameRmRequiresOneEndpointAndNoConflictingStoreIds`; `SerializationTest`.
