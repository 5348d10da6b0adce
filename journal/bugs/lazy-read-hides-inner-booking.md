# An entity that an inner booking loads lazily gets no outdated mark, and the next booking undoes the inner one

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** A `REQUIRES_NEW` booking initialized a proxy of the suspended `EntityManager`, and incremented its own copy of that row. The request then booked the row again: 2 slots on xalog and 1 in PostgreSQL. A regression since 0.3.0.
- **Cause:** `EntityActivity` indexed only the entities that preceded the transaction, and dropped the writes of every other type.
- **Fix:** It looks each written row up in the suspended `EntityManager`s, so the lazily loaded instance becomes outdated, and its write is refused.
- **Cost:** One hash lookup in each suspended `EntityManager` for each flushed entity and written property. Not measured.
- **Test:** `InnerUpdateTest.entityThatTheInnerTransactionLoadsLazilyBecomesOutdated` failed without the fix.
