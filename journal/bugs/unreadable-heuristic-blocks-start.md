# A bad sector under a heuristic decision keeps the node from starting

Status: fixed
Scripts: core2/unreadable-heuristic-blocks-start

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** With a lasting `EIO` in the old segment of a decision that was not forgotten, every start exited with 1. 0.2.0 served.
- **Cause:** A regression: a failed read is no longer reported as corruption, and the start tolerated only corruption of the details.
- **Fix:** The start also tolerates a read that fails in 8 attempts, with or without mirrors. The outcome is in the key, and the details then name the error. A first version gave up after one attempt, and the simulation showed that a passing error then hid the details until the next start.
- **Test:** `crates/xalog-engine/tests/engine/read_errors.rs`, `a_node_starts_although_the_details_of_a_heuristic_decision_are_unreadable`.
