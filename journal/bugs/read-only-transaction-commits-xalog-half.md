# In a read-only transaction, a booking commits on xalog and drops its entity

Status: fixed
Scripts: connectors/read-only-transaction-commits-xalog-half

- **Found by:** a model tester, on real processes.
- **Symptom:** A booking that joined a `@Transactional(readOnly = true)` caller returned success, and reached only xalog.
- **Cause:** Spring disables that transaction's flush, and the starter ignored the flag.
- **Fix:** Such a transaction rolls back before any vote if it has an `EntityManager` and has written to a store.
- **Option that lost:** Refusing every write in a read-only transaction would break programs without JPA, whose bookings are atomic.
- **Test:** `DatabaseSafetyTest.readOnlyTransactionWithJpaCommitsOnlyWithoutAWrite`.
