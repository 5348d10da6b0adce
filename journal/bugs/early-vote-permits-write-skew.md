# A manager that asks for a read-only vote before the operations of another process permits write skew

Status: open
Rank: 2
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** A branch votes read-only, which releases its locks, and a sibling then writes. Two such transactions can both commit although each has read the other's key as absent.
- **Not affected:** An early `PREPARED` vote keeps its read locks until the decision, also across a restart. So the Python manual's example is serializable.
- **Narrowed:** Java refuses an operation after a sibling's read-only vote, among the JVM's last 10,000, unless both have the same XID. Python refuses it while the process has any `Branch` of that transaction. A longer memory lost, because applications' tests reuse XIDs on new stores.
- **Proof for siblings in other processes:** The reader's node gets the same requests whether or not the siblings have finished, and a sibling's node gets the same whether or not the reader has voted. A read-only vote has no second phase, so no later request could release the locks. Only the removal of read-only votes would close it.
- **Test:** `test_early_read_only_votes_in_another_process_permit_no_write_skew` is expected to fail. The rest has `test_early_vote_keeps_its_read_locks_until_the_decision`, `test_operation_after_a_siblings_read_only_vote_is_refused` and `XaProtocolTest.operationAfterASiblingsReadOnlyVoteIsRefused`.
