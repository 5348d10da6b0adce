# With JPA, an imported transaction that calls `getSession` rolls back at its prepare

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** `XATerminator.prepare` threw `XAException`. Nothing was split.
- **Cause:** `EntityManagerFactoryCheck` used the thread's registry during the completion, and the terminator does not associate the transaction with its thread.
- **Fix:** On a thread without the transaction, the check runs at once. It need not follow Hibernate's flush there, because an imported transaction has no JDBC beside xalog.
- **Related:** It still fails [on a request's thread](imported-transaction-fails-on-request-thread.md) under open-in-view.
- **Test:** `EarlierEntityTest.importedTransactionCommitsOnAThreadWithoutIt`.
