# Narayana's rewrite of a commit record can erase it, and recovery then splits the booking

Status: fixed
Scripts: java/narayana-crash-empties-commit-record, java/sigterm-splits-booking, jta/narayana-power-loss-empties-commit-record, jta/narayana-write-error-empties-commit-record, jta/narayana-orphan-check-during-rewrite

- **Found by:** a model tester.
- **Symptom:** after a commit failed on one node, a SIGTERM, a SIGKILL, a power loss or a write error during Narayana's update of the record lost that node's half of the booking. With `OS_SHARED`, a concurrent read was enough.
- **Cause:** the default store truncates a record before it writes it again, and takes an empty file for no record. The client rolled back every branch without a record.
- **Fix:** Narayana's records go to the client's append-only [decision log](../java-decision-log.md), and a branch without a record is rolled back only after its siblings have answered. Cost: such a branch keeps its locks while a sibling's node is down. Draining at shutdown would have removed one trigger only.
- **Test:** `DecisionLogTest`; `LostDecisionTest.copyFromTheSameRunWaitsForTheSiblingAndCommitsLikeIt`; `LogImportTest.erasedRecordLeavesTheBranchInDoubt`.
