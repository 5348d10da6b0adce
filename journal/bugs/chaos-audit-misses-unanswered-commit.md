# The chaos checker reports a split for a commit whose response was lost

Status: fixed
Scripts: none

- **Found by:** `promises_hold_under_failovers_and_a_lost_decision_log`, once, on a loaded machine.
- **Symptom:** `PartialCommit` for a branch with no known outcome. `xalog dump` showed it committed on all three members.
- **Cause:** A fault of the test. The response to its `Commit` was lost, its coordinator then lost its log, and it only deleted absent keys. Nothing in the history showed its outcome.
- **Fix:** The audit first asks for the outcome of every branch with an unanswered `Commit`. The checker is unchanged.
- **Test:** that one.
