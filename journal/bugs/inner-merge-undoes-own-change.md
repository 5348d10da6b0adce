# Without xalog, an inner `save` of a suspended entity undoes that transaction's change to its own copy

Status: fixed
Rank: 2
Scripts: none

- **Found by:** a model tester's random programs, on real processes.
- **Symptom:** Under open-in-view, a `REQUIRES_NEW` method loaded an order, changed it, and saved the controller's instance. The change was silently lost. On 0.3.0 both were one instance if the outer transaction had made no JPA call.
- **Cause:** The check for such a merge of a suspended entity ran only after a write to a store.
- **Fix:** It runs in every transaction, as it did for a detached entity.
- **Test:** `InnerUpdateTest.innerMergeDoesNotUndoAChangeToItsOwnCopyWithoutXalog` failed without the fix.
