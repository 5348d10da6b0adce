# `@RetryTransaction` without `@Transactional` repeats an entity change in each attempt

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** Under open-in-view, a method incremented an entity, met a lock conflict outside a JTA transaction, and then booked: 1 slot on xalog and 2 to 7 in PostgreSQL.
- **Cause:** Entities were looked for only before the first attempt. No JTA rollback cleared the request's `EntityManager`, so each attempt found the changed instance.
- **Fix:** Outside a JTA transaction, `Retries` makes no further attempt once the work has left a change in a bound `EntityManager`. A change that precedes the call does not count.
- **Options that lost:** Clearing the `EntityManager` would permit the retry, but silently drop later changes to an instance that the work has kept.
- **Cost:** Such a call fails with its conflict. Each call of `Retries` outside a transaction copies the values of the request's entities. With a provider other than Hibernate they count as changed, so under open-in-view it makes one attempt.
- **Test:** `EarlierEntityTest.attemptThatLeavesAChangedEntityIsNotRepeated`.
