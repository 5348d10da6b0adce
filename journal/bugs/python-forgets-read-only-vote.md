# Python accepts a write after a sibling's read-only vote once the reader is unreferenced

Status: fixed
Scripts: streams/python-forgets-read-only-vote

- **Found by:** a model tester, on real processes.
- **Symptom:** A function prepared a reader and returned, and the same thread then wrote in a sibling. Two such transactions committed claims that each had checked to be absent.
- **Cause:** The vote was recorded in an object that only the transaction's `Branch` objects referenced. The test kept its reader in a variable.
- **Fix:** Each client keeps that object for its last 10,000 read-only votes. A vote counts while its client is open, so tests can reuse XIDs on new stores. [The rest is open](early-vote-permits-write-skew.md).
- **Test:** `test_operation_after_a_siblings_read_only_vote_is_refused`, which now deletes its reader, and `test_xid_of_a_closed_clients_read_only_vote_can_be_reused_on_another_store`.
