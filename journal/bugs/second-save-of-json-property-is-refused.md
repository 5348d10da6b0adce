# A booking that changes a JSON, array or converted value in the result of `save` is refused

Status: open
Rank: 4
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** After a rollback, the second `save` of an entity was refused if it changed such a value in place. So is a booking that changes the value in the result of `save`. A regression since 0.3.0.
- **Cause:** If a mutable value is equal in both, a merge gives the copy the original's own object. A change through one instance then looks like a change of both.
- **Fixed so far:** A property is not outdated while the instance and the copy share its object. Equal values are not enough, because two increments give them too.
- **What remains:** A change through the copy after the merge counts as an unsaved change of the original. The same exemption is unsafe there: after a flush and a clear, both still share the object, and the booking would commit without a later change to it. A safe fix needs the value at the last flush, which was not tried.
- **Workaround:** Change the value before `save`, or assign a new object.
- **Test:** `OutdatedEntityExemptionTest.mutableValueMayChangeBetweenMerges`, with `mergeOverAnotherCopysMutableValueIsRefused` for the limit. The rest has `knownBugBookingThatChangesAMutableValueOfAMergesResultIsRefused`.
