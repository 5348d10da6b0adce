# After an inner booking, incrementing the same property of the outer, outdated entity undoes that booking's increment

Status: fixed
Scripts: none

- **Found by:** the model that fixed [the case of another property](save-undoes-requires-new-booking.md), by reading. 0.3.0 has it only if the outer transaction has made a JPA call.
- **Cause:** The starter takes any new value of an outdated property for a `refresh`.
- **Fix:** The mark belongs to the instance (`OutdatedEntities`), and only Hibernate's refresh event clears it. The update and merge events check it, so it also holds without open-in-view, and if the refresh follows the flush. An outer increment that precedes the inner one is marked too, because the reference is the stored value.
- **Cost:** After an inner booking has written a property, a plain assignment to it in the outer instance needs a `refresh` too: it looks like an increment.
- **Test:** In `EntityChangeTest`, `incrementBesideAnInnerBookingNeedsAnEarlierRefresh`, `incrementAfterAnInnerBookingIsRefusedWithoutOpenInView` and `changeToACollectionThatAnInnerBookingHasWrittenIsRefused`, which failed without the fix.
