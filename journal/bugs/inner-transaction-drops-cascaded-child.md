# Without xalog, an inner transaction in a hook or a read-only one drops an unsaved child of the controller's entity

Status: closed; a [stated limit](../../docs/spring-boot.md#jpa-entities), with the same result without xalog
Rank: 2
Scripts: none

- **Found by:** a test of [the fix that reopened it](saved-child-refuses-inner-transaction.md).
- **Symptom:** Under open-in-view, a `REQUIRES_NEW` method without a write to a store adds a new child to an inverse, cascading association of the controller's entity, saves neither, and commits. Inside an `afterCommit` hook or a read-only transaction, the child is not inserted. By reading, an orphan is not removed either, and 0.3.0 saved both if only the inner transaction made a JPA call.
- **Cause:** [The check for dropped changes](inner-transaction-drops-controller-change.md) ignores inverse associations.
- **What failed:** Refusing each change to such an association, in 423dabba, also refused the ordinary program that saves the child. Exempting only the children that the transaction has inserted was not tried, for lack of time.
- **Workaround:** `save` the child, or load the parent inside the inner transaction.
- **Test:** `InnerUpdateTest.knownBugHookDropsAnUnsavedChildOfTheControllersEntity`.
- **Resolution:** JPA does the same under `JpaTransactionManager`, and since [the removal of the entity tracking](../spring-jpa-parity.md) the starter corrects no form of it. `JpaComparisonTest` replaces the tests named above.
