# One sold-out order makes the starter refuse every later booking of the request

Status: fixed
Scripts: entities/failed-booking-refuses-later-bookings

- **Found by:** a model tester, on real processes.
- **Symptom:** A controller listed five orders and booked each by ID. After the first had rolled back, the other four were refused for its change. A regression of 9c71fdad.
- **Cause:** A failed transaction's change counted against all later ones, to catch a manual retry that assigns the same value.
- **Fix:** It no longer counts against a transaction whose [events show that it is no such retry](../spring-entity-changes.md). [One case stays open](failed-change-refuses-other-kind-of-booking.md).
- **Options that lost:** Comparing the transactions' keys or methods; see the same entry.
- **Test:** In `EntityChangeTest`, `failedBookingDoesNotRefuseThoseOfOtherRows`, `failedChangeToAFoundEntityDoesNotRefuseAnotherKindOfBooking` and `bookingMayRepeatAFailedCollectionChangeInItsOwnCopy`. `manualRetryThatAssignsTheSameValueIsRefused` and `rollbackDoesNotCancelAChangeThatPrecedesItsTransaction` keep the guard.
