# The outer flush deletes an inner booking's element of a list inside an embeddable

Status: fixed
Rank: 2
Scripts: none

- **Found by:** a model tester, on real processes, in 6 of 6 requests. Release 0.3.0 has it too.
- **Symptom:** Under open-in-view, one booking adds an element to an `@ElementCollection` list inside an `@Embedded`. An outer booking and its `REQUIRES_NEW` booking then each add one to their own copy. The request succeeds, with 3 bookings on xalog and 2 elements in PostgreSQL. The counts agree for a top-level list.
- **Cause:** The stored elements of a dirty collection are unknown, and count as outdated after another copy's write. That applied only to top-level properties. Inside an embeddable, they equalled any elements.
- **Fix:** The rule applies at any depth.
- **Test:** `CollectionChangeTest.outerFlushDoesNotDeleteAnInnerBookingsElement` failed without the fix.
