# A second inner merge inserts the new element of a collection of values again

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** Under open-in-view, one `REQUIRES_NEW` booking added an element to an `@ElementCollection List` and saved the entity, and a second one saved it again. PostgreSQL had the element twice. A regression since 0.3.0, which [the first fix](inner-merge-inserts-child-twice.md) missed.
- **Cause:** Hibernate's first merge into a managed collection replaces its snapshot with the original's, which lacks the inserted row. `CopiedInserts` checked the owner's mark only in a flush.
- **Fix:** The merge of such a collection into a new copy rolls back, also after a flush and a clear in one transaction.
- **What failed:** Refusing each merge of a marked owner. The tester's survey then had 18 more refusals, of programs that insert once: those that merge into the same copy again, and those with a map.
- **Cost:** The second booking is refused. Load the entity inside it.
- **Test:** `EarlierEntityTest.secondMergeDoesNotInsertAnElementAgain` and `entityWithANewElementMayBeMergedRepeatedlyIntoOneCopy`.
