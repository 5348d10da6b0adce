# Narayana's TransactionalDriver lends a PostgreSQL connection that is still in a transaction

Status: closed; another vendor's bug
Scripts: clients19/transactional-driver-splits-bookings

- **Found by:** a model tester, on real processes.
- **Symptom:** The tester's script looks for split bookings under load without faults. In the developer's one run of it, most of 17,509 bookings failed, and none split. In the test, an acknowledged auto-commit statement runs in another transaction's branch, and rolls back with it.
- **Cause:** The driver keeps a closed connection until its transaction completes only if the database has a `ConnectionModifier`. Narayana registers PostgreSQL's under a name that pgjdbc no longer reports.
- **Fix:** The enlistment of such a connection fails, with a message that names the call which registers the modifier. The starter's check therefore refuses that `DataSource` at startup.
- **Cost:** An application that has never shared a connection needs that call too.
- **Option that lost, by reading:** If the client registered the modifier at startup, Narayana would read `defaultIsSameRMOverride` before the application may have set it.
- **Left open by that fix:** The client cannot subclass an imported transaction. Elsewhere, [other databases](transactional-driver-splits-mysql-bookings.md) are refused too.
- **Resolution:** The driver is refused with a modifier too. JDBC in an imported transaction is not supported. See [the decision](../java-supported-resources.md).
- **Test:** `DatabaseBranchTest.unsupportedResourceIsRefused`.
