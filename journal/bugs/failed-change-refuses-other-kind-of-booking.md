# A failed change to an earlier entity can refuse another kind of booking in the same request

Status: fixed
Rank: 4
Scripts: none

- **Found by:** a model, while fixing [the case of a batch](failed-booking-refuses-later-bookings.md).
- **Symptom:** Under open-in-view, a transaction changes an entity that the request had loaded, and rolls back. A later booking that writes this property in no row, such as an entry in a waiting list, is refused. Nothing is lost.
- **Proof:** In run A, the later booking does not touch the entity, and should commit. In run B, it assigns the value that the failed transaction left there, and must be refused. Without bytecode enhancement, the objects, Hibernate's events and the calls to the starter are equal in both. This assumes that the starter leaves the failed value in the object.
- **Tried:** Excusing the change by the transactions' events. That [accepted run B](excused-change-splits-manual-retry.md), and was undone.
- **Workaround:** Let the controller load only IDs, or disable open-in-view.
- **Test:** In `EntityChangeTest`, the expected failures `knownBugFailedChangeThroughAReferenceRefusesAnotherKindOfBooking` and `knownBugFailedChangeToAFoundEntityRefusesAnotherKindOfBooking`.
- **Resolution:** The check that caused it went with [the removal of the entity tracking](../spring-jpa-parity.md). `JpaComparisonTest` replaces the tests named above; the trigger itself was not run again.
