# An inner transaction is refused for a saved child of its own copy, or for a change by `@PostLoad`

Status: fixed
Rank: 3
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** Under open-in-view and without xalog, an inner transaction adds a saved child to the inverse, cascading list of its own copy, and then saves the controller's instance, whose list is loaded. It rolls back before any vote. So does one inside a read-only transaction that lazily loads an entity whose `@PostLoad` method assigns a column. Regressions of 95c14803 and 423dabba.
- **Cause:** The merge removes the child from the copy's list, which counts as undoing a change. The callback's assignment counts as [a dropped change](inner-transaction-drops-controller-change.md).
- **Options that lost, by reading:** Ignoring inverse lists in the first check would let the merge delete the child under `orphanRemoval`. No fix was tried.
- **Workaround:** Load the entity inside the inner transaction, and change only that copy.
- **Test:** `CollectionChangeTest.knownBugInnerMergeAfterASavedElementOfItsOwnCopyIsRefused`. The callback has no test.
- **Resolution:** The check that caused it went with [the removal of the entity tracking](../spring-jpa-parity.md). `JpaComparisonTest` replaces the tests named above; the trigger itself was not run again.
