# After an inner booking, incrementing the same property of the outer, outdated entity undoes that booking's increment

Status: open
Rank: 2
Scripts: none

- **Found by:** the model that fixed [the case of another property](save-undoes-requires-new-booking.md), by reading. 0.3.0 has it only if the outer transaction has made a JPA call.
- **Cause:** The starter takes any new value of an outdated property for a `refresh`.
- **Left to try:** Clearing the mark at Hibernate's refresh event instead.
- **Workaround:** `@Version`, or a `refresh` before the change.
- **Test:** None.
