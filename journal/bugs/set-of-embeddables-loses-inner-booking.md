# The outer flush deletes an inner booking's element of a set of embeddables

Status: fixed
Rank: 2
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** An outer transaction and its `REQUIRES_NEW` booking each add an element to their own copy of an `@ElementCollection` set of embeddables. Both commit, and the booking's element is gone.
- **Cause:** The check of outdated collections exempted sets, which were assumed to write only their own changes. Hibernate deletes and inserts all rows of a set whose elements have a nullable column.
- **Fix:** The exemption is removed. Sets and maps are now compared without their order, because Hibernate rewrites a set of elements without `equals` in each flush, and its order differs between instances. The stored state of a collection of embeddables now comes from its snapshot, which reveals a change inside an element.
- **Cost:** Two additions to a set of strings, which Hibernate would both keep, are refused too.
- **Test:** In `CollectionChangeTest`, `outerFlushDoesNotDeleteAnInnerBookingsElement` failed without the fix. `innerBookingMayLoadASetThatTheOuterFlushRewrites` and `bookingIsRefusedAfterAnEarlierChangeInsideAnElement` cover the comparisons.
