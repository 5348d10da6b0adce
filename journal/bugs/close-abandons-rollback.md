# fleet.close() does not wait for the rollback of a running commit, and leaves its vote locked

Status: fixed
Scripts: fleet/close-abandons-rollback

- **Found by:** a model tester, on real processes.
- **Symptom:** A store voted and was killed for 3 s. `commit()` reported the rollback, `close()` returned after 0.3 s, and the vote stayed in doubt until another resolver ran.
- **Cause:** One future meant both that the outcome may be released and that nothing is left to send. For a rollback, it was complete at once.
- **Fix:** A commit counts as running until each store that may have voted has answered its rollback. The release still does not wait for that.
- **Cost:** While such a store is down, `close()` takes the request timeout, as it does for an undelivered commit.
- **Test:** `OneSyncCommitTest.closeWaitsForTheRollbackOfAVote`.
