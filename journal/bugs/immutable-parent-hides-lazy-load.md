# A booking drops its change to a child that a failed transaction has loaded into an `@Immutable` entity

Status: fixed
Rank: 2
Scripts: none

- **Found by:** a model tester, by reading. A test confirmed it.
- **Symptom:** A failed transaction loaded a collection of the controller's immutable entity. A later booking changed an element, and committed without that change.
- **Cause:** [The search for lazily loaded entities](failed-lazy-load-drops-later-change.md) followed only the references of entities with stored values, and a read-only one has none.
- **Fix:** `LazyLoads` also follows the references of read-only entities, so the booking is refused.
- **Test:** `InnerUpdateTest.changeToAChildThatAFailedTransactionHasLoadedIntoAnImmutableEntityIsRefused` failed without the fix.
