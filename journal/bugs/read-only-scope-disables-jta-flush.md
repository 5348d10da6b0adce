# Inside a transaction that `UserTransaction` began, a booking after a read-only method commits on xalog without its entity change

Status: open
Rank: 2
Scripts: none

- **Found by:** a model tester, on real processes, in 6 of 6 requests. Release 0.3.0 has it too.
- **Symptom:** Under open-in-view, `UserTransaction.begin` starts a transaction. A `@Transactional(readOnly = true)` method calls `find`, as a Spring Data finder does. A `@Transactional` booking then finds and increments a row, and the caller commits. The request succeeds, with 1 on xalog and 0 in PostgreSQL. The counts agree if Spring begins the transaction.
- **Cause:** From reading the code, not confirmed. The read-only scope sets the request's `EntityManager` to `FlushMode.MANUAL`, and Spring restores the mode only after the JTA completion. `ReadOnlyCheck` is not registered, because the scope that calls `getSession` is not read-only.
- **Tried:** No fix has been tried. A candidate: refuse the commit of a write to a store if a joined `EntityManager` has a manual flush mode and a changed entity.
- **Test:** `UserTransactionEntityTest.knownBugBookingAfterAReadOnlyScopeCommitsItsEntityChange`.
