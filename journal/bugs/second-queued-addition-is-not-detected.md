# An inner booking commits without its addition to a lazy list that already has a queued one

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** An outer transaction and its `REQUIRES_NEW` booking each added a line to one uninitialized `mappedBy` list, and the outer one rolled back. xalog had the booking, and PostgreSQL no line. 0.3.0 had no such check.
- **Cause:** `HibernateEntities` compared an unloaded collection only by its dirty flag, which the outer addition had already set.
- **Fix:** The baseline also has the queued additions. If the inner transaction loads the list, each difference from its snapshot, and each element that its session does not manage, must be one of them.
- **Cost:** The inner booking is refused, as with a loaded list.
- **Test:** The five cases of `CollectionChangeTest.innerChangeAfterAQueuedAdditionIsRefused` failed without the fix.
