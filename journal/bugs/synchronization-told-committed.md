# JTA synchronizations get STATUS_COMMITTED for a booking that rolls back

Status: fixed
Scripts: known/known-b5-synchronization-told-committed

- **Found by:** a model tester, on real processes.
- **Symptom:** Both stores fell silent before a one-phase commit. `afterCompletion` got `STATUS_COMMITTED`, `commit()` threw `HeuristicMixedException`, and neither store had the row.
- **Cause:** Both managers report their decision to synchronizations, even if its outcome is unknown or mixed.
- **Fix:** Such a transaction gives them `STATUS_UNKNOWN`. Under Narayana, the last check before the commit wraps each synchronization, interposed ones included, and `getStatus` agrees. Under Atomikos, the transition to a hazard or mixed state wraps them, and withholds the decision.
- **Option that lost:** Wrapping in `registerSynchronization` misses the interposed ones, which Narayana registers through a package-private method.
- **Cost:** A two-phase commit that throws `HeuristicMixedException` gives `STATUS_UNKNOWN` too, even if recovery completes it. The client uses three more private fields of the managers. Atomikos's exception still has no XID, so its caller must read a key to learn the outcome.
- **Test:** `FleetManagerTest.unknownOutcomeIsNeitherACommitNorARollbackForTheCallerAndFollowsTheVotes`, which asserted the wrong status and now asserts the right one.
