# A booking that changes a JSON, array or converted value in the result of `save` is refused

Status: fixed
Rank: 4
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** After a rollback, the second `save` of an entity was refused if it changed such a value in place. So is a booking that changes the value in the result of `save`. A regression since 0.3.0.
- **Cause:** If a mutable value is equal in both, a merge gives the copy the original's own object. A change through one instance then looks like a change of both.
- **Fix:** A property is not outdated while the instance and the copy share its object. Equal values are not enough, because two increments give them too. Each flush of the copy also makes the shared values the original's baseline.
- **Option that lost:** Exempting a shared value from the check of dropped changes: after a flush and a clear, both still share the object, and the booking would commit without a later change to it.
- **Test:** In `OutdatedEntityExemptionTest`, `mutableValueMayChangeBetweenMerges` and `bookingMayChangeAMutableValueOfAMergesResult`, with `mergeOverAnotherCopysMutableValueIsRefused` and `changeToASharedValueThatNoFlushWritesIsRefused` for the limits.
