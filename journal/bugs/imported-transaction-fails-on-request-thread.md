# Under open-in-view, an imported transaction that calls `getSession` on the request's thread rolls back at its prepare

Status: closed; refused
Rank: 4
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** A controller imports a transaction, writes through `getSession` and suspends it. `XATerminator.prepare` throws `XAException`, as in 0.3.0. Nothing is split. The same code commits on a thread without a bound `EntityManager`.
- **Cause:** `EntityChangeCheck`'s `Completion` uses the thread's registry, and the terminator does not associate the transaction with its thread.
- **Why it remains, by reading:** The [fix of `EntityManagerFactoryCheck`](imported-transaction-cannot-prepare.md), which runs the check at once, is unsafe here. `checkChanges` asks the thread's transaction whether it has written to a store, and reads the request's `EntityManager`, which may be closed or in use on another thread by then. Skipping the check would commit a booking without its changed entity. A fix must run the check when the transaction is suspended. No code was tried.
- **Test:** `ImportedRequestTest.knownBugImportedTransactionRollsBackOnARequestsThread` is an expected failure.
- **Resolution:** Since [the removal of the entity tracking](../spring-jpa-parity.md), `getSession` throws at once, and names the cause. The test is `UserTransactionEntityTest.importedTransactionIsRefusedOnARequestsThread`.
