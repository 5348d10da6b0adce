# An inner booking that merges a versioned entity, or one with a new element, fails the outer transaction

Status: open
Rank: 3
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** Under open-in-view, a `REQUIRES_NEW` booking changes and saves the controller's entity, and commits. The outer transaction then rolls back, with `StaleObjectStateException` or [the refusal of a second insert](inner-merge-inserts-child-twice.md). A caller that repeats the request books again. A regression since 0.3.0.
- **Cause:** The request's `EntityManager` joins the outer transaction, which flushes the original instance again.
- **Tried:** Nothing has been run. By reading, a refresh after the inner commit fails for a cascaded new element, and detaching the instance drops the outer transaction's later changes to it.
- **Workaround:** Load the entity inside the inner transaction.
- **Test:** The expected failure `EarlierEntityTest.knownBugInnerMergeOfAVersionedEntityFailsTheOuterTransaction`.
