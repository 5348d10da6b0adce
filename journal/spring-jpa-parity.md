# Entities behave as under `JpaTransactionManager`

## The problem

The starter selects JTA, under which Spring joins the request's `EntityManager` only at its next use. A method that only assigned a field never flushed, and [that split](bugs/open-in-view-splits-booking.md) was xalog's fault. Its fix restored Spring's default. [What followed](spring-entity-changes.md) corrected JPA itself, by inferring from Hibernate's events which change a program had meant. It grew to 16 classes and 3,443 lines, caused about 105 bug files, and left 24 open.

## Options

A model reviewer ran 600 seeded programs over HTTP, with Spring Boot 3.5.16, Narayana 7.3.4 and PostgreSQL 15. They misuse JPA on purpose, so these are no production rates. Under `JpaTransactionManager`, 368 succeed with as many orders as slots.

| | Differs from JPA | Unequal counts | Of the 368, fail |
|---|---|---|---|
| `JpaTransactionManager`, one database | | 226 | |
| Stock Narayana, two databases | 141 | 214 | 2 |
| The tracking | 290 | 29 | 90 |
| Only the join | 0 | 226 | 0 |

Disabling open-in-view gave 273 unequal counts under both managers. The join was chosen: users lose a detector of their own mistakes, which also failed a quarter of the right programs.

## The rules

1. Spring's begin joins the thread's `EntityManager`, and nothing else does.
2. `getSession` throws in a transaction that Spring did not begin, if an `EntityManager` is bound or may be. No transaction begins with the `EntityManager` of a suspended one.
3. Work makes one attempt if an entity outlives the attempt, because the repetition is xalog's own act.

The prototype's rules were too narrow in these ways:

| Gap | Shown by | Change |
|---|---|---|
| A lazy load in an `afterCommit` hook made Hibernate join the suspended `EntityManager` to the inner transaction. One program inserted an item twice | 3 of 400 programs, once they had collections | The starter turns off the session's automatic join, through a private field. Flush mode `MANUAL` lost by reading: the inner rollback would still clear the session |
| That change read the holder of a closed `EntityManager`, which Spring 7 empties | 20 of 1,500 programs under Spring Boot 4 only | It skips an empty holder |
| Without open-in-view, a scope binds its `EntityManager` after `getSession`. A read-only one under `UserTransaction` then dropped its change | `CompletionHookTest` | Rule 2 covers every Spring scope of an application with JPA |
| A rollback empties the `EntityManager`, and a suspension unbinds it, while the caller keeps the entity. A retry would increment it twice | The tracking's tests, by reading | Rule 3 remembers both |
| An attempt changes an entity outside any transaction | The same | The state check runs after each failure too. That replaces `Retries.addChangeCheck`, and costs the retries of local transactions beside an unchanged entity. `Session.isDirty` lost by reading, because it cascades |
| After a timeout, Hibernate defers its rollback to the next call | An existing test | Kept from the tracking |

The review also proposed to stop observing threads and executors. They stay, because a retry that repeats a task's commit would be xalog's fault.

One hazard of stock JTA remains. Under `UserTransaction` without open-in-view, each repository call has its own `EntityManager`, so the second can overwrite the first one's unflushed change. Refusing it needs Narayana's private list of synchronizations, or a refusal of every such transaction in an application with JPA.

## The test

`JpaComparisonTest` runs each program under both managers in one JVM, with Spring Boot 3.5 and 4.2. It compares success, the row, its version, both collections and the slots. A step with `@RetryTransaction` meets a lock conflict in its first attempt. If the starter repeats it, the result must equal one successful attempt under JPA, and otherwise one failed attempt. It does not compare the types of exceptions, and binds the `EntityManager` without a servlet container.

## pgjdbc

The client detects an SQL `COMMIT` or `ROLLBACK` by the connection's transaction state.

| Versions | After the branch's start | After either statement |
|---|---|---|
| 42.7.11, 42.7.12 | Idle | Idle |
| 42.7.13 to 42.7.15 | Open | Idle |

So versions before 42.7.13 are refused beside xalog, and the starter fails at its startup. That replaces their refusal beside a standby. The `COMMIT` itself is [a limit](bugs/sql-commit-commits-database-half.md): in the reviewer's run it left 1 order and 0 slots under stock Narayana too.

## Results

| Check | Result |
|---|---|
| CI's 400 programs, and 1,500 new ones, under each version of Spring Boot | None differs. Of the 1,500, 984 succeed with equal counts, 303 with unequal ones, and 213 fail. The starter repeated 83 steps |
| The starter without its join | 134 of 400 differ |
| The starter without rule 3's check of the thread | 27 of 400 differ |
| The model testers' 12 scripts for Spring, on real processes | All pass, so none needs the exception for stock JPA. One first ended with a timeout of its setup, at a load average above 300, and passed at 140 |
| A Spring Boot application with pgjdbc 42.7.11 | Its startup fails, and names the property |

Of the 24 open bugs, 11 went with the checks that caused them, 5 are refusals, 6 are JPA's own behaviour, and 2 are rule 3. Those were classified by reading; their own triggers were not run under `JpaTransactionManager`.

## A model tester's run

5,244 programs ran on real processes with two `EntityManagerFactory` beans, under Spring Boot 3.5 and again under 4.2, with equal counts. They combined `increment` or `submitWithVote`, JDBC or entities, five phases from the method's body to an interposed synchronization, the hooks after completion, `REQUIRES_NEW`, retries, open-in-view, failures and timeouts. The checker compared both stores, both tables and the caller's result.

| Programs | Result |
|---|---|
| 4,866 | Whole, as the caller was told |
| 250 | Refused whole: `getSession` in a hook without a transaction, or an `EntityManager`'s first use in an interposed synchronization |
| 48 | Rolled back whole after a timeout. Hibernate then throws from the `close` of the request's `EntityManager`, because the rollback ran on another thread |
| 80 | Under open-in-view, a JTA `Synchronization` changed an entity after Hibernate's flush, and the change was lost while the stores committed. `JpaTransactionManager` has no such hook, and detecting it needs the entity tracking, so the manual lists it |

In 32 more, work after, inside and around a transaction that timed out committed whole. 1,200 concurrent bookings with `submitWithVote` beside JDBC, in four orders, sold exactly their 600 slots. One bug was fixed: [an entity inside a DTO](bugs/retry-repeats-change-of-entity-in-dto.md).
