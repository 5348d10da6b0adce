# A write to a store and a change to an entity have one outcome

[This design was removed](spring-jpa-parity.md). Commit 4f113357 has its code and tests.

## The problem

[Joining the request's `EntityManager`](bugs/open-in-view-splits-booking.md) to each transaction fixed open-in-view, and moved the split elsewhere. A model tester lost entity changes [after a rollback](bugs/xalog-rollback-detaches-entities.md) and [under `REQUIRES_NEW`](bugs/requires-new-booking-drops-entity.md). In both, the application holds an entity that the committing transaction does not manage, and JPA ignores it without an error.

The first check inferred from values what a transaction saves: a property counted as saved if the transaction's copy of the row also differed from the baseline. That was wrong in both directions. [Another transaction's update](bugs/other-update-hides-dropped-change.md) made a copy differ, and [a flushed and cleared copy](bugs/saved-change-refuses-booking.md) was missing.

## What Spring does by itself

One application ran on Spring Boot 3.5.16 with open-in-view and PostgreSQL: under `JpaTransactionManager`, under a plain `JtaTransactionManager` with Narayana, and with the starter. Without xalog, a commit hook counted the bookings. "Drops" means success without the entity's change.

| The request | JPA | JTA | Starter |
|---|---|---|---|
| Changes the controller's entity, without a JPA call | Saves | Drops | Saves |
| Changes it after a rollback, without a JPA call | Drops | Drops | Refuses |
| The same, or a suspended one, after another update of that property | Drops | Drops | Refuses |
| Merges it after a rollback, with or without a later flush and clear | Saves | Saves | Saves |
| Merges one suspended entity in each inner booking, inside a read-only transaction | Saves | Saves | Saves |
| Merges a changed entity of a suspended, writing transaction | Not run | Not run | Refuses |
| Books other rows by ID or query after one has failed | Saves | Saves | Refuses |
| Books after it has saved the inverse side of an association | Saves | Saves | Saves |
| Retries manually with the same value; only the retry reaches a JPA call | Drops | Saves | Refuses |
| The same, with a JPA call in both attempts or in neither | Drops | Drops | Refuses |

## The decision

A transaction that has written to a store commits only if **it has itself saved** each change to an entity that the thread holds outside its `EntityManager`. Hibernate's events are the only proof (`HibernateEvents`, `EntityActivity`): a merge of that instance into a writable copy and then a flush, or, for a change that precedes the transaction, an update of that property in that row. The commit then becomes the baseline. The check does not require equal values, because a method may change its copy again.

| Entity | Baseline |
|---|---|
| Detached from the request by a rollback | Its stored values when that transaction began |
| [The result of an inner merge](bugs/inner-save-returns-detached-copy.md) of a request's entity | Its values at that commit |
| Suspended, and a writing outer transaction will flush it | Its values when the inner transaction began |
| Suspended otherwise, or loaded into a suspended `EntityManager` meanwhile | Its stored values |

A property that no flush would write has no changes: a column that is not updatable, or an inverse side without cascade.

A failed transaction's own change stays in the object, and a manual retry that assigns the same value is invisible. So that change counts against every later booking that does not save it, which [refuses valid ones too](bugs/failed-booking-refuses-later-bookings.md).

In the other direction, a failed inner transaction's change must not be flushed later. The writing outer transaction rolls back; without one, the suspended `EntityManager` is cleared.

`@RetryTransaction` [makes one attempt](bugs/second-booking-is-not-retried.md) if the thread has an earlier entity or proxy, whether managed, suspended or detached by a rollback.

## Outdated instances

The second rule: **no instance is written over an update that its own thread has made through another copy.** A commit marks the properties that it wrote in each detached or suspended instance of the row that lacks their values. `OutdatedEntities` keeps the marks by instance, and Hibernate's update, merge and refresh events use them. That replaced two mechanisms, one for detached and one for suspended entities, which inferred a refresh from values. A merge is also compared with its own transaction's changes.

A mark forbids an assignment too, which may be an increment. The exception is a suspended instance after an inner transaction without a write to a store: setting a status in the inner and again in the outer transaction is ordinary JPA. There, only a write of the unchanged old value is refused. Two increments then lose one, as under `JpaTransactionManager`.

A booking's SQL statements raise no event. After each booking, the next write of an earlier instance [reads its row](bugs/save-undoes-query-booking.md), and marks what has changed.

## Merges of suspended instances

The third rule: **a merge and a suspended `EntityManager` never both write one change** (`SuspendedMerges`). A merge writes a copy, and the original keeps its old snapshot. Its next flush then [inserts a new element again](bugs/inner-merge-inserts-lazy-child-twice.md), [overwrites a later update](bugs/outer-flush-undoes-other-booking.md), or [skips a change back to the old value](bugs/outer-cancellation-is-not-flushed.md).

| The changed instance that an inner transaction merges | Result |
|---|---|
| A suspended, writing transaction will flush it | The inner transaction rolls back before any vote |
| The outer scope is read-only, completing or without a transaction | The inner one commits, and [each later flush of the instance](bugs/merged-versioned-entity-fails-outer-commit.md) rolls back until a refresh |

The rule also applies without a write to a store, because the request's `EntityManager` now joins outer transactions that did not flush it in 0.3.0. It therefore refuses some correct programs, such as one that saves a failure status in an inner transaction and then rolls the outer one back. `CopiedInserts` remains for repeated merges of one instance, which need no outer flush.

A lazy load joins a suspended `EntityManager` without a transaction to the inner one, which [may then write each row through only one instance](bugs/lazy-load-in-hook-loses-one-of-two-changes.md). A merge of a suspended or [detached](bugs/save-after-rollback-undoes-other-booking.md) instance [is compared with the row](bugs/unchanged-inner-save-undoes-other-booking.md) that it overwrites. Without a write to a store, an inner transaction [is refused](bugs/inner-transaction-drops-controller-change.md) if nothing would flush its change to an entity of the controller.

## Random programs

A generator, which is not in the repository, nested writing, failing, read-only, `SUPPORTS` and `NOT_SUPPORTED` scopes and three kinds of hook, with and without open-in-view. Each booking added a unit to one of 11 kinds of property through its own copy, an earlier instance or proxy, or a merge. The oracle compared xalog's count with PostgreSQL's. It ran no SQL statement and no second thread, and did not merge an instance with a change of a failed or still open transaction, because a merge saves that change by JPA's rules.

It split 45 of 4,017 programs, from four causes: [sets](bugs/set-of-embeddables-loses-inner-booking.md), [embedded collections](bugs/outer-flush-undoes-embedded-collection.md), [two flushed instances](bugs/lazy-load-in-hook-loses-one-of-two-changes.md) and [lazy loads of a failed transaction](bugs/failed-lazy-load-drops-later-change.md). After their fixes it split none of 9,438.

## Options that lost

- **One mark for the whole row,** instead of one for each property, was not built. Of those four causes it removes the first two, which were exemptions and are gone. The others concern which instances are tracked. It would refuse each update of another column, table or collection that works in 0.3.0, and merges would still need the comparison of values.
- **Repairing the suspended instance after an inner merge,** one case at a time. Copying the version [hid a concurrent booking](bugs/copied-version-hides-concurrent-booking.md), and the search for new elements missed [queued](bugs/inner-merge-inserts-lazy-child-twice.md) and [replaced](bugs/inner-merge-repeats-replaced-element.md) ones. Updating its snapshot was not tried: that covers basic values, but no new or removed element.
- **Joining the request's `EntityManager` only at the commit,** so that a rollback without a JPA call detaches nothing, was considered again as the common cause of these bugs. It removes no case. A rollback after a JPA call or a change must still detach, and an inner transaction must still suspend, so each check stays, and a comparison at each rollback is added.
- **Copying a commit's values into the outdated instance** would count an increment twice in a program that repeats it in its own instance.
- **The values at the rollback as the baseline** miss the manual retry that plain JTA saves.
- **Counting a failed change only against a transaction with the same keys or method** misses a retry on another sailing, and refuses a batch on one sailing.
- **Excusing a failed change by the later transaction's events** [split manual retries](bugs/excused-change-splits-manual-retry.md). It is in 8ecf2664.
- **Retrying beside earlier entities that the attempt has not changed** split bookings twice: through [lazy values](bugs/retry-drops-lazy-entity-change.md), and through [the caller's stale instance](bugs/retry-lets-save-undo-booking.md). The second version is in 8ecf2664.
- **Refusing every write after a rollback** would end all retries under open-in-view.
- **Keeping entities managed after a rollback that changed none** would keep more programs of 0.3.0 working. But Hibernate clears a joined session itself, and joining late is what [committed an outer transaction's changes](bugs/requires-new-commits-outer-entity.md).
- **Restoring and reattaching entities** would undo a change that the application merges after the rollback, and Hibernate 7 cannot reattach.
- **Hibernate's dirty check** works only for managed entities. It also counts a converted value without `equals` as always changed, so the starter compares its column value too.

Two wrong guesses: Hibernate's `isOpen` is no pure query, because it joins the session to the thread's transaction, and the first check thereby flushed the `EntityManager` of a `SUPPORTS` scope. And Narayana's registry throws in the clear event of a rollback, after which Hibernate never joined that session again.

## Cost

Each writing transaction of a request reads the values of the entities that precede it, and each inner transaction [those of the suspended ones](bugs/inner-bookings-copy-all-entities.md), up to three times. After a rollback, each transaction also copies the values of the detached ones when it begins. Another provider's entities count as changed; none was run.

The check uses Hibernate's service provider interfaces, and the project's tests run only on Hibernate 6. The first version passed the testers' scripts on Hibernate 7 too, but failed there for every versioned entity, because a getter had been renamed. Spring 7 [broke every transaction in a hook](bugs/spring-7-refuses-transaction-in-hook.md). So run the tests that extend `DatabaseFixture` on Spring Boot 4 after a change to these classes; `BookingApplication` must then omit its `exclude`. Spring has no getter for what a scope without a transaction has suspended, so three private fields are read.
