# The outer flush deletes an inner booking's element of a list inside an embeddable

Status: open
Rank: 2
Scripts: none

- **Found by:** a model tester, on real processes, in 6 of 6 requests. Release 0.3.0 has it too.
- **Symptom:** Under open-in-view, one booking adds an element to an `@ElementCollection` list inside an `@Embedded`. An outer booking and its `REQUIRES_NEW` booking then each add one to their own copy. The request succeeds, with 3 bookings on xalog and 2 elements in PostgreSQL. The counts agree for a top-level list.
- **Cause:** Not determined. `HibernateEvents.recordCollectionWrite` belongs to the check that should refuse the outer flush.
- **Tried:** No fix has been tried.
- **Test:** `CollectionChangeTest.knownBugOuterFlushKeepsAnInnerBookingsElementOfAnEmbeddedList`.
