# A one-sync commit reports a rollback after an operator has committed a branch

Status: fixed
Scripts: fleet/rollback-reported-after-operator-commit

- **Found by:** a model tester.
- **Symptom:** An operator committed one store's vote while the other was paused. That one then refused, and the caller got `RollbackException`.
- **Cause:** The owner reported the rollback as soon as it was decided, and only logged the stores' responses.
- **Fix:** It first waits for the response of each branch that may have voted, and reports a mixed outcome if one is committed. The stores then keep the evidence. A store that stays silent is given up after 5 s, or 1 s if it has not answered its vote either, and within half of the request timeout.
- **Cost:** A commit that fails at a vote returns one round trip and one sync later, or after those limits.
- **Lost options:** Waiting only for old votes misses a script that decides at once. An unknown outcome whenever a store is silent would forbid the retry of every booking that meets a failover.
- **Test:** `OneSyncCommitTest.operatorCommitBesideARefusedVoteIsAMixedOutcome`.
