# An inner transaction that adds a saved child to the controller's entity is refused

Status: fixed
Rank: 3
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** Under open-in-view and without xalog, a `REQUIRES_NEW` method in an `afterCommit` hook or a read-only transaction called `order.getPayments().add(payments.save(payment))`, and rolled back. So did one that set an inverse one-to-one association, or whose getter created an empty embeddable. 0.3.0 committed them. A regression of 423dabba.
- **Cause:** [The check for a dropped change](inner-transaction-drops-controller-change.md) counted every cascading association, although the saved child owns it.
- **Fix:** That check ignores inverse associations, and an embeddable that is empty instead of null. That reopens [the loss of an unsaved child](inner-transaction-drops-cascaded-child.md). [Two related refusals](inner-save-beside-saved-child-is-refused.md) are open.
- **Options that lost:** Removing the check would also reopen the loss of every other change.
- **Test:** `InnerUpdateTest.hookMayAddASavedChildToTheControllersEntity` and `hookMayCreateAnEmptyEmbeddableInTheControllersEntity` failed without the fix. `CollectionChangeTest.hookMayAddASavedElementToAnInverseCollection` covers a list.
