# An inner booking that merges an entity with a new element, or a versioned one beside SQL, fails the outer transaction

Status: open
Rank: 3
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** Under open-in-view, a `REQUIRES_NEW` booking changes and saves the controller's entity, and commits. The outer transaction then rolls back. A caller that repeats the request books again. A regression since 0.3.0.
- **Cause:** The request's `EntityManager` joins the outer transaction, which flushes the original instance again, with its old `@Version` or its new elements.
- **Fixed so far:** The inner commit gives a suspended instance the version of its merged copy, if the row has no other change. The merge has checked the old version, and a later update by anyone else still fails the flush. Cost: the outer flush writes the same values again, and increments the version.
- **What remains:** [A new element](inner-merge-inserts-child-twice.md), and a versioned entity whose inner transaction has [run statements](save-undoes-query-booking.md) or changed the copy further.
- **Options that lost, by reading:** A refresh after the inner commit fails for a cascaded new element, and detaching the instance drops the outer transaction's later changes to it.
- **Workaround:** Load the entity inside the inner transaction.
- **Test:** `EarlierEntityTest.outerTransactionCommitsAVersionedEntityThatOnlyItsInnerMergeHasChanged` replaces the expected failure of the fixed form. The rest has `knownBugInnerMergeOfANewElementFailsTheOuterTransaction`.
