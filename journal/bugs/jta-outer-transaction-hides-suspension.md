# Inside a transaction that `UserTransaction` began, a `REQUIRES_NEW` booking commits on xalog without its entity change

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes, in 6 of 6 requests. Release 0.3.0 has it too.
- **Symptom:** Under open-in-view, `UserTransaction.begin` starts the outer transaction. (1) It makes a JPA call, a `REQUIRES_NEW` booking finds and increments a row, and the outer transaction rolls back: 1 on xalog and 0 in PostgreSQL. (2) A joined `@Transactional` method increments a column, and calls a `REQUIRES_NEW` booking that increments it too: the request succeeds, with 2 on xalog and 1 in PostgreSQL. The counts agree if Spring begins the outer transaction.
- **Cause:** (1) Without an active Spring synchronization, the suspension does not unbind the request's `EntityManager`, which stays joined to the outer transaction. (2) `EntityChangeCheck` learns of a suspension through a Spring synchronization, which lasts for one scope of such a transaction at most.
- **Fix:** `UnflushedEntityCheck` has one rule for each transaction that JTA began, and each one inside it: it may not write to a store while a session that it does not flush has a change. It finds the sessions among the JTA synchronizations of the thread's unfinished transactions, so it needs no event from Spring. It also refuses an inner transaction whose query has flushed a change of the outer booking.
- **Options that lost, by reading:** Refusing every write beside an `EntityManager` in such a transaction would also stop the plain bookings that work. Registering Spring's synchronization would miss a scope that never calls `getSession`.
- **Cost:** An inner booking is refused even if the outer transaction's unflushed change is to another row. The check reads private fields of Narayana and Hibernate, and examines no other provider. Each begin updates a thread-local list; not measured.
- **Test:** The `inner...` tests of `UserTransactionEntityTest`, and `bookingInsideATransactionThatJtaSuspendedIsRefused`. Those that expect a refusal failed without the fix.
