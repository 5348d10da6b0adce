# Without xalog, an inner transaction drops its change to the controller's entity inside a read-only one or a hook

Status: fixed
Rank: 2
Scripts: none

- **Found by:** a model tester, as a lead. It repeated on real processes.
- **Symptom:** Under open-in-view, a `REQUIRES_NEW` method changed the controller's entity without a `save`, made a JPA call, and committed. Its caller was a read-only transaction or an `afterCommit` hook. The change was silently lost. 0.3.0 saved it if the outer transaction had made no JPA call.
- **Cause:** Every transaction now joins the request's `EntityManager`, so the inner one suspends it and gets its own. [The check for dropped changes](requires-new-booking-drops-entity.md) ran only after a write to a store.
- **Fix:** Any writing inner transaction is refused if it has changed such an entity, has neither merged nor flushed it, and no suspended transaction will flush it. An entity that the outer transaction has loaded itself is exempt, because 0.3.0 did not save that either. [A failing outer transaction](outer-rollback-drops-inner-change.md) is a separate bug, as is [a change to an inverse association](inner-transaction-drops-cascaded-child.md).
- **Cost:** One more read of the suspended entities. It also refuses a request that saves the change later, or that has also made it in another copy or with a statement.
- **Test:** `InnerUpdateTest.innerChangeToTheControllersEntityThatNothingFlushesIsRefused` failed without the fix.
