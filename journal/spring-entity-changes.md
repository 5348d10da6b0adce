# A write to a store and a change to an entity have one outcome

## The problem

[Joining the request's `EntityManager`](bugs/open-in-view-splits-booking.md) to each transaction fixed open-in-view, and moved the split elsewhere. A model tester lost entity changes [after a rollback](bugs/xalog-rollback-detaches-entities.md) and [under `REQUIRES_NEW`](bugs/requires-new-booking-drops-entity.md). In both, the application holds an entity that the committing transaction does not manage, and JPA ignores it without an error.

## The decision

A transaction that has written to a store commits only if no entity that the thread has loaded has a change that this commit omits. `EntityChangeCheck` compares those entities with a baseline before the first vote:

| Entity | Baseline |
|---|---|
| Detached from the request by a rollback | Its stored values when that transaction began |
| Suspended, and a writing outer transaction will flush it | Its values when the inner transaction began |
| Suspended otherwise | Its stored values |

A changed property is acceptable if it has also changed in the transaction's own copy of the row, as after a merge or a reload. That commit then becomes the baseline. The check does not require equal values, because a method may change the merged copy again.

In the other direction, a failed inner transaction's change must not be flushed later. The writing outer transaction rolls back; without one, the suspended `EntityManager` is cleared.

`@RetryTransaction` uses the same comparison to see whether an attempt has left a change behind.

## Options that lost

- **The values at the rollback as the baseline** miss a manual retry, which sets the same value again.
- **Refusing every write after a rollback** would end all retries under open-in-view.
- **Keeping entities managed after a rollback that changed none** would keep more programs of 0.3.0 working. But Hibernate clears a joined session itself, and joining late is what [committed an outer transaction's changes](bugs/requires-new-commits-outer-entity.md).
- **Restoring and reattaching entities** would rewrite the application's objects, and Hibernate 7 cannot reattach.
- **Hibernate's dirty check** works only for managed entities. It also counts a converted value without `equals` as always changed, so the starter compares its column value too.

## Cost

Each writing transaction of a request copies the values of the entities that precede it, and each inner transaction those of the suspended ones. The time was not measured. A failed transaction's change to an earlier entity refuses the request's later bookings until one saves that property. Another provider's entities count as changed; none was run.

The comparison uses Hibernate's service provider interfaces, and the project's tests run only on Hibernate 6. The first version passed the testers' scripts on Hibernate 7 too, but failed there for every versioned entity, because a getter had been renamed. So run `DatabaseSafetyTest` on Hibernate 7 after a change to `HibernateEntities`. Spring has no getter for what a scope without a transaction has suspended, so three private fields are read.
