# One `save` in an `afterCommit` hook is refused if the entity has `@UpdateTimestamp` or `@LastModifiedDate`

Status: fixed
Rank: 3
Scripts: none

- **Found by:** a model tester, on real processes, in a review of bd761235, which caused the form without xalog.
- **Symptom:** A `REQUIRES_NEW` method in the hook read a lazy association of the committed entity, set its status, and saved it. It was refused for writing "two instances", or for a dropped change.
- **Cause:** The lazy load joins the suspended `EntityManager`, so both instances are flushed, and each gets a new time after the merge. A generated time was recorded only if it was dirty before the flush, and a booking took the original's new time for an unsaved change.
- **Fix:** Each update records the entity's generated times. A property that a callback or a generator sets is no dropped change in an instance that the transaction has flushed. [A time inside an embeddable](embedded-timestamp-refuses-save-in-hook.md) is a separate bug.
- **Test:** `OutdatedEntityExemptionTest.hookMayMergeALazilyLoadedEntityWithATimestamp` failed without the fix.
