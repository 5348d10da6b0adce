# The exemptions for a failed transaction's change let a manual retry commit without it

Status: fixed
Scripts: changes/excused-change-splits-manual-retry

- **Found by:** a model tester, on real processes.
- **Symptom:** Under open-in-view, a transaction assigned a value to the controller's entity and failed. A retry or fallback assigned the same value, and committed on xalog only. A regression of 8ecf2664.
- **Cause:** Two heuristics counted as proofs that the later transaction was no retry: it wrote that property in another row, or the failed one had used `find`. A retry that gets further than the failed attempt meets the first, and one that uses another reference can meet the second.
- **Fix:** Both are removed. A failed transaction's change refuses each later booking of the request that does not save it.
- **Options that lost:** Any narrower exemption accepts run B of [the proof](failed-change-refuses-other-kind-of-booking.md). Restoring the entity's baseline would undo a change that the application merges later.
- **Cost:** It reopens [a lesser bug](failed-booking-refuses-later-bookings.md).
- **Test:** In `EntityChangeTest`, `manualRetryThatWritesMoreRowsThanTheFailedAttemptIsRefused` and `fallbackThatAssignsTheFailedValueThroughAnotherReferenceIsRefused`. The two tests of the exemptions became expected failures.
