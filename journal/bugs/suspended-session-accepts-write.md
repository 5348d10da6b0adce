# Under Narayana, another thread writes into a suspended transaction

Status: fixed
Scripts: fleet/suspended-session-accepts-write

- **Found by:** a model tester.
- **Symptom:** A `put` that was meant to run outside a suspended transaction returned, and committed with it.
- **Cause:** Narayana does not tell a resource of a suspension, and the session refused only the thread that had enlisted it.
- **Fix:** A worker thread is accepted only while some thread has the transaction. Cost: a worker fails while its transaction is suspended, as under Atomikos.
- **Test:** `TransactionManagerTest.noThreadCanUseTheSessionOfASuspendedTransaction`.
