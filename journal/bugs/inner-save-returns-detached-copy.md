# A booking drops its change to the entity that an earlier inner `save` returned

Status: open
Rank: 2
Scripts: none

- **Found by:** a model tester's random programs, on real processes.
- **Symptom:** Under open-in-view, a `REQUIRES_NEW` method or a hook's transaction calls `order = repository.save(order)`. A later booking of the request changes that result without a `save`. It is on xalog but not in PostgreSQL. 0.3.0 saved it if the outer transaction had made no JPA call, and the booking had made one.
- **Cause:** The outer transaction now suspends the request's `EntityManager`, so `save` returns a copy, which is detached when the inner transaction ends. [The starter tracks](../spring-entity-changes.md) only entities of `EntityManager`s that are still open. Under JPA's rules such a change is lost with any manager.
- **Options that lost, by reading:** Tracking every entity of each completed transaction would keep all of a batch job's entities in memory. Tracking only the results of merges was not tried, for lack of time.
- **Workaround:** Load or `save` the entity inside the booking.
- **Test:** `InnerUpdateTest.knownBugBookingDropsItsChangeToTheResultOfAnInnerMerge`.
