# A booking drops its change to an associated entity of the copy that an earlier inner `save` returned

Status: closed; a [stated limit](../../docs/spring-boot.md#jpa-entities), with the same result without xalog
Rank: 2
Scripts: none

- **Found by:** a check of [the fix for the copy itself](inner-save-returns-detached-copy.md), on real processes.
- **Symptom:** Under open-in-view, an inner transaction calls `order = repository.save(order)` and loads `order.getCustomer()`, to which the merge does not cascade. A later booking of the request changes that customer without a `save`. It is on xalog but not in PostgreSQL. 0.3.0 saved it if the outer transaction had made no JPA call, and the booking had made one. A model tester showed the same for the lines of a cascading collection that only the result has loaded. A later `save` of that result also silently undoes a booking's change to its own copy of such a line. By reading, the copy of a new element has the same fault.
- **Cause:** Only the results of merges of tracked entities are tracked. The customer belongs to the inner `EntityManager`, and is detached with it. Under JPA's rules such a change is lost with any manager.
- **What failed:** Tracking the results of merges was built for this loss, and covers only them. Tracking each entity to which a result refers was not tried, for lack of time.
- **Workaround:** Load the entity inside the booking.
- **Test:** `InnerUpdateTest.knownBugBookingDropsItsChangeToAnAssociationOfTheResultOfAnInnerMerge`. The forms with a collection have no test.
- **Resolution:** JPA does the same under `JpaTransactionManager`, and since [the removal of the entity tracking](../spring-jpa-parity.md) the starter corrects no form of it. `JpaComparisonTest` replaces the tests named above.
