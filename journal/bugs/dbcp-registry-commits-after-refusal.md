# With a TransactionSynchronizationRegistry, DBCP commits a statement of a rollback-only transaction

Status: closed; another vendor's bug
Scripts: none

- **Found by:** a model tester, on real processes, in [an earlier fix](dbcp-rollback-only-commits-database-half.md).
- **Symptom:** Under Narayana, a connection is borrowed before `begin()`. After `setRollbackOnly` its first statement fails, and the next commits alone. A refused borrow leaks its connection. Without a registry, a held connection keeps the transaction's physical connection after the rollback, so its later auto-commit statement can be rolled back with another transaction.
- **Cause:** DBCP records the connection as joined, and then cannot register its completion listener.
- **Fix:** DBCP's lookup of a rollback-only transaction fails with `SystemException`, before DBCP changes any state. A connection that has already joined passes: only for that does DBCP read the status right before the lookup. On real processes, the original case commits nothing.
- **Cost:** After `setRollbackOnly`, a second borrow also fails, as it does under Atomikos. The client relies on three method names of DBCP, tested with 10.1.44.
- **Second fix:** With a registry, another thread's `setRollbackOnly` between the lookup and the registration still had the old effect. Narayana's registry calls a package-private method, so the client does not see that failure. It takes two threads, so once a second thread has marked the transaction or read its status, the lookup fails for a joined connection too. Its cost: an enlisted connection then creates no statement in the rollback-only transaction. Without a registry, the same race let a held connection keep the physical one; the client now [keeps the refused listener](dbcp-in-interposed-synchronization-commits-alone.md).
- **Other versions:** In one run, the 22 DBCP cases of `DatabaseBranchTest` passed with the unchanged JARs of Commons DBCP 2.9.0 and 2.14.0, behind an adapter from `javax.transaction`. With 2.1.1, which has no registry, the 16 cases without one passed.
- **Left open by that fix:** The client cannot subclass a transaction of Atomikos or an imported one of Narayana. There, another thread's `setRollbackOnly` right after the lookup lets a held connection's statement commit alone. In Narayana's imported transaction, so does a statement that is repeated in an interposed synchronization, without a registry. With a registry, a borrow that loses the race still leaks its connection.
- **Options that lost:** Making DBCP ignore the registry's failure would leave the held connection without a listener. Refusing such a pool in the starter misses plain Narayana.
- **Resolution:** DBCP is refused, and its guards are removed. See [the decision](../java-supported-resources.md).
- **Test:** `DatabaseBranchTest.unsupportedResourceIsRefused`.
