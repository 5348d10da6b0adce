# Without xalog, a `save` of the entity that an inner transaction has saved, changed and returned is refused

Status: fixed
Rank: 3
Scripts: none

- **Found by:** a model tester's random programs, on real processes. It was a regression of 8f5c8467.
- **Symptom:** Under open-in-view, a `REQUIRES_NEW` method called `order = repository.save(order)` and changed that result. The caller's later `save` of the result was refused, although it had the row's values.
- **Cause:** [The result is tracked](inner-save-returns-detached-copy.md), so its merge is compared with the stored values of the merge's target. That was the request's outdated instance, not the row.
- **Fix:** The comparison omits the properties in which the target is marked as outdated. A result that a later inner transaction has outdated has its own mark, and is still refused. [The form with a booking](save-of-current-result-is-refused.md) has another cause.
- **Cost:** As with any managed target, the merge reads no row, so it does not detect another thread's update.
- **Options that lost, by reading:** Omitting the comparison for every tracked target would let an entity that a rollback has detached overwrite a newer instance.
- **Test:** `InnerMergeResultTest.currentResultOfAnInnerMergeMayBeMerged` failed without the fix. `mergeOfAResultThatALaterInnerTransactionHasOutdatedIsRefused` guards the refusal.
