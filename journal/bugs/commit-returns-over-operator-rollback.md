# A one-sync commit returns although an operator rolled back a vote while another store was paused

Status: fixed
Scripts: libraries/commit-returns-over-operator-rollback

- **Found by:** a model tester, on real processes.
- **Symptom:** An operator rolled back one vote, the paused store then voted, and `commit()` returned normally.
- **Cause:** The outcome was reported before any response to the commits.
- **Fix:** After votes that took 500 ms or more, the caller waits for those responses, and gets `HeuristicMixedException`. Waiting every time lost, because it doubles the syncs of each booking. A decision during faster votes, or on a silent store, is [an open bug](rollback-reported-beside-silent-operator-commit.md), which also has the cost.
- **Test:** `OneSyncCommitTest.operatorRollbackBeforeTheLastVoteIsAMixedOutcome`.
