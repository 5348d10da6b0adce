# A manager that asks for a read-only vote before the operations of another process permits write skew

Status: open
Rank: 2
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** A branch votes read-only, which releases its locks, and a sibling then writes. Two such transactions can both commit although each has read the other's key as absent.
- **Not affected:** An early `PREPARED` vote keeps its read locks until the decision, also across a restart. So the Python manual's example is serializable.
- **Narrowed:** Both clients refuse an operation after a sibling's read-only vote in the same process, while the voter's client is open. Java remembers the JVM's last 10,000 such transactions, and Python each client's last 10,000 votes. A model tester found two gaps in the first version, [in Java](java-permits-skew-under-equal-xids.md) and [in Python](python-forgets-read-only-vote.md).
- **Also open in one process:** A vote that is older than those, or whose client is closed. The proof below does not cover this; it is a choice. A memory without a bound would leak, and one that outlasts the client [refused tests that reuse XIDs on new stores](java-refuses-reused-xids.md).
- **Proof for siblings in other processes:** The reader's node gets the same requests whether or not the siblings have finished, and a sibling's node gets the same whether or not the reader has voted. A read-only vote has no second phase, so no later request could release the locks. So the proof holds only while read-only votes exist: their removal would close it.
- **Test:** `test_early_read_only_votes_in_another_process_permit_no_write_skew` is expected to fail. The rest has `test_early_vote_keeps_its_read_locks_until_the_decision`, `test_operation_after_a_siblings_read_only_vote_is_refused` and `XaProtocolTest.operationAfterASiblingsReadOnlyVoteIsRefused`.
