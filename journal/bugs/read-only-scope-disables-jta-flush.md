# Inside a transaction that `UserTransaction` began, a booking after a read-only method commits on xalog without its entity change

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes, in 6 of 6 requests. Release 0.3.0 has it too.
- **Symptom:** Under open-in-view, `UserTransaction.begin` starts a transaction. A `@Transactional(readOnly = true)` method calls `find`, as a Spring Data finder does. A `@Transactional` booking then finds and increments a row, and the caller commits. The request succeeds, with 1 on xalog and 0 in PostgreSQL. The counts agree if Spring begins the transaction.
- **Cause:** The read-only scope sets the request's `EntityManager` to `FlushMode.MANUAL`, and Spring restores the mode only after the JTA completion. The check looked only at the read-only flag of the scope that first called `getSession`.
- **Fix:** [`UnflushedEntityCheck`](jta-outer-transaction-hides-suspension.md) refuses the commit if a session with that mode has a changed, new or removed entity. A merge into another scope's session saves the change.
- **Option that lost, by reading:** Flushing that session would also write the changes that a read-only method expects to be discarded.
- **Cost:** Such a booking fails until Spring begins its transaction.
- **Test:** In `UserTransactionEntityTest`, `bookingAfterAReadOnlyScopeIsRefused`, `removalAfterAReadOnlyScopeIsRefused` and `bookingInAReadOnlyScopeAfterTheEnlistmentIsRefused`, which failed without the fix, and `bookingThatMergesTheEntityOfAReadOnlyScopeCommits`.
