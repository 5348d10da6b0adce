# A wrapper that reflection cannot follow hides a caught SQL error, and the booking splits

Status: open
Scripts: none

- **Found by:** a model, by reading, and then on real processes.
- **Symptom:** The application's own `XAResource` wrapper keeps pgjdbc's resource in a static field. A booking enlists it after a node, catches an SQL error and commits. The node commits alone. By reading, a collection, an array, a `ThreadLocal` or a module that is not open hides the resource too.
- **Cause:** pgjdbc [votes to commit an aborted branch](caught-sql-error-splits-booking.md), and the client cannot reach its connection.
- **Attempt:** [A wider search](aop-proxy-hides-aborted-branch.md) covers proxies and holders, but needs a path of instance fields. By reading, `recover` before the prepare fails in an aborted branch through any wrapper, but the client cannot tell which resource is PostgreSQL. Every other vendor's resource would get a scan in each commit, which can need a privilege and resets the cursor of a running recovery. Refusing each resource that cannot be inspected while pgjdbc is on the class path would also refuse a message broker or a second database beside PostgreSQL.
- **Workaround:** Set `autosave=always` in the JDBC URL, or keep the resource in an instance field.
- **Test:** `DatabaseBranchTest.knownBugCaughtErrorBehindAnOpaqueWrapperSplitsTheBooking`.
