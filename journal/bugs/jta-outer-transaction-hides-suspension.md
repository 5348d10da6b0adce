# Inside a transaction that `UserTransaction` began, a `REQUIRES_NEW` booking commits on xalog without its entity change

Status: open
Rank: 2
Scripts: none

- **Found by:** a model tester, on real processes, in 6 of 6 requests. Release 0.3.0 has it too.
- **Symptom:** Under open-in-view, `UserTransaction.begin` starts the outer transaction. (1) It makes a JPA call, a `REQUIRES_NEW` booking finds and increments a row, and the outer transaction rolls back: 1 on xalog and 0 in PostgreSQL. (2) A joined `@Transactional` method increments a column, and calls a `REQUIRES_NEW` booking that increments it too: the request succeeds, with 2 on xalog and 1 in PostgreSQL. The counts agree if Spring begins the outer transaction.
- **Cause:** From reading the code, not confirmed. (1) Without an active Spring synchronization, the suspension does not unbind the request's `EntityManager`, which stays joined to the outer transaction. (2) `EntityChangeCheck.watchTransaction` registers no Spring synchronization if JTA began the transaction, so it misses the suspension, and the suspended `EntityManager` has no owner.
- **Tried:** No fix has been tried. A candidate: refuse a write to a store beside an `EntityManager` that is joined to another JTA transaction, and register the synchronization whenever Spring's is active.
- **Test:** `UserTransactionEntityTest.knownBugOuterRollbackKeepsTheEntityChangeOfAnInnerBooking` and `knownBugOuterFlushKeepsTheEntityChangeOfAnInnerBooking`.
