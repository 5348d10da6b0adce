# A booking drops its change to the entity that an earlier inner `save` returned

Status: fixed
Rank: 2
Scripts: none

- **Found by:** a model tester's random programs, on real processes.
- **Symptom:** Under open-in-view, a `REQUIRES_NEW` method or a hook's transaction called `order = repository.save(order)`. A later booking of the request changed that result without a `save`. It was on xalog but not in PostgreSQL. 0.3.0 saved it if the outer transaction had made no JPA call, and the booking had made one. A later `save` of the result also undid a booking in another copy.
- **Cause:** The outer transaction now suspends the request's `EntityManager`, so `save` returns a copy, which is detached when the inner transaction ends. [The starter tracked](../spring-entity-changes.md) only the entities of that `EntityManager`.
- **Fix:** The inner commit adds the result of each merge of a request's entity, or of an earlier result, to the request's detached entities. The rules for those then refuse both programs before any vote. A mutable value that the result shares with its original is checked only in the original. An [associated entity that the merge has not reached](inner-save-drops-association-change.md) is still not tracked.
- **Measured:** 1,200 random programs that begin with such a `save` ran on real processes. 55 split before the fix, and 6 after it. Two of those run an [SQL statement](save-undoes-query-booking.md), and four `save` an instance that holds a refused booking's change, which JPA's rules write. 19 that had the expected totals now fail. In 6, a booking had dropped its change and a later `save` had written it. Nine merge a result that is outdated or changed, and four are the lazy loads below. Among 1,500 programs without that beginning, none had a new failure.
- **Cost:** The request keeps each result, and each later transaction reads its values, so a loop of inner `save` calls takes quadratic time. A merge of a result is compared with its row, like the first one. So it is refused after [a transformed value](transformed-value-refuses-save.md), and it no longer fetches a cascading lazy collection, whose later use throws `LazyInitializationException`, as it did after the first merge.
- **Options that lost, by reading:** Tracking every entity of each completed transaction would keep all of a batch job's entities in memory.
- **Test:** In `InnerUpdateTest`, `bookingThatDropsItsChangeToTheResultOfAnInnerMergeIsRefused` and `bookingIsNotUndoneByAMergeOfTheResultOfAnInnerMerge` failed without the fix. Two tests beside them guard correct programs.
