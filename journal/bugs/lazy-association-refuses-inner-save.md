# An inner `save` of an entity that the transaction has loaded lazily is refused

Status: fixed
Rank: 3
Scripts: none

- **Found by:** a model tester, on real processes. A regression since 0.3.0.
- **Symptom:** A `REQUIRES_NEW` booking in an `afterCommit` hook changes the target of the controller's proxy and saves it. It rolls back.
- **Cause:** The lazy load joined the suspended `EntityManager`, whose flush made the new value the baseline. The copy's update then seemed to restore that.
- **Fix:** An instance that the transaction has itself flushed falls under [the rule for two written instances](lazy-load-in-hook-loses-one-of-two-changes.md) instead.
- **Test:** `InnerUpdateTest.lazilyLoadedEntityAndItsCopyAreWrittenOnlyWithTheMergedValues` failed without the fix.
