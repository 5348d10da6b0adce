# Under Atomikos, a write of a rolled-back transaction commits with another one

Status: fixed
Scripts: java/atomikos-session-writes-to-other-transaction, clients1/atomikos-second-suspend-keeps-session

- **Found by:** a model tester.
- **Symptom:** a session that was enlisted in one transaction accepted a write from a nested one, from another thread's, or during its second suspension, and committed it with the first.
- **Cause:** the adapter reported no current transaction, on the assumption that Atomikos announces every change through XA.
- **Fix:** it reports the thread's transaction, as Narayana's does. Nested transactions are [refused](atomikos-nested-transactions.md).
- **Test:** `TransactionManagerTest.sessionRefusesTheTransactionOfAnotherThread` and `AtomikosTest.sessionRefusesWorkDuringASecondSuspension`.
