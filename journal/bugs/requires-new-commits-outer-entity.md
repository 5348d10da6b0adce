# A REQUIRES_NEW step commits the entity changes of the outer booking

Status: fixed
Scripts: connectors/requires-new-commits-outer-entity

- **Found by:** a model tester, on real processes.
- **Symptom:** Under open-in-view, an audit step flushed the change of a booking that then rolled back on xalog.
- **Cause:** The request's `EntityManager` had not joined the outer transaction, so Spring did not suspend it, and the inner one used it.
- **Fix:** [Each transaction joins it when it begins](open-in-view-splits-booking.md).
- **Test:** `DatabaseSafetyTest.innerBookingDoesNotFlushTheEntitiesOfTheOuterTransaction`.
