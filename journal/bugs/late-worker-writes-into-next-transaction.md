# A late worker thread writes into a reused session's next transaction

Status: fixed
Scripts: followup/late-worker-writes-into-next-transaction

- **Found by:** a model tester.
- **Symptom:** Retried work reused one session. A worker of the rolled-back attempt ran during the next, and a booking of 1,800 was billed as 3,600.
- **Cause:** A session took any thread without a transaction for a worker of its current one.
- **Fix:** It accepts such a thread only while it has served one transaction. Under a manager without an adapter, a reused session accepts only the thread that enlisted it. Cost: work with threads needs a session for each transaction, or its threads get `IllegalStateException`.
- **Lost option:** an inherited thread-local that names the transaction. A pool creates threads during one transaction and gives them the queued tasks of another.
- **Test:** `TransactionManagerTest.workerThreadCannotUseASessionInItsSecondTransaction`, under both managers.
