# Recovery takes a forgotten heuristic decision for the coordinator's

Status: fixed
Scripts: none (a lead)

- **Found by:** a model tester, by reading.
- **Symptom:** With an old log, an operator's rollback that was forgotten made recovery roll back a third branch, although a node that was down had committed.
- **Cause:** `GetBranch` reported a heuristic decision only until `Forget`.
- **Fix:** It now has `was_heuristic`, which stays.
- **Test:** `crates/xalog-coordinator/tests/in_process/evidence.rs`, `forgotten_heuristic_rollback_is_no_proof_against_a_commit_on_a_node_that_is_down`.
