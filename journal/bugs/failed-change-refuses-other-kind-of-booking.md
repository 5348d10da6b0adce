# A failed change to an earlier entity can refuse another kind of booking in the same request

Status: open
Rank: 4
Scripts: none

- **Found by:** a model, while fixing [the common cases](failed-booking-refuses-later-bookings.md).
- **Symptom:** Under open-in-view, a transaction changes an entity that the request had loaded, and rolls back. A later booking that writes this property in no row, such as an entry in a waiting list, is refused. Nothing is lost. It needs a failed transaction that did not get the entity from `find`, or a later one that loads that row without writing it.
- **Proof:** In run A, the later booking does not touch the entity, and should commit. In run B, it assigns the value that the failed transaction left there, and must be refused. Without bytecode enhancement, the objects, Hibernate's events and the calls to the starter are equal in both.
- **Tried:** Excusing the change by the transactions' events, which covers batches and `find`. Hibernate has no event for a query that returns a managed entity.
- **Workaround:** Load the entity with `find` or `findById` in the transaction that changes it, or disable open-in-view.
- **Test:** The expected failure `EntityChangeTest.knownBugFailedChangeThroughAReferenceRefusesAnotherKindOfBooking`.
