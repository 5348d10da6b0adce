# A wrapper that reflection cannot follow hides a caught SQL error, and the booking splits

Status: fixed
Scripts: none

- **Found by:** a model, by reading, and then on real processes.
- **Symptom:** The application's own `XAResource` wrapper keeps pgjdbc's resource in a static field. A booking enlists it after a node, catches an SQL error and commits. The node commits alone. By reading, a collection, an array, a `ThreadLocal` or a module that is not open hides the resource too.
- **Cause:** pgjdbc [votes to commit an aborted branch](caught-sql-error-splits-booking.md), and the client cannot reach its connection.
- **Attempt:** [A wider search](aop-proxy-hides-aborted-branch.md) covers proxies and holders, but needs a path of instance fields. By reading, `recover` before the prepare fails in an aborted branch through any wrapper, but the client cannot tell which resource is PostgreSQL. Every other vendor's resource would get a scan in each commit, which can need a privilege and resets the cursor of a running recovery. Refusing each resource that cannot be inspected while pgjdbc is on the class path would also refuse a message broker or a second database beside PostgreSQL.
- **Fix under Narayana:** The XID tells which resource is PostgreSQL. pgjdbc's `end` calls its `equals`, and `ObservedXid` records that caller. If reflection finds no connection behind such a resource, the client calls its `recover` between `end` and the prepare or one-phase commit, and rolls back if that fails. Other vendors' resources get no new call. The tests pass with pgjdbc 42.7.3, 42.7.11 and 42.7.15. With the first two, a direct check also showed that this `recover` neither commits the branch nor changes the auto-commit mode after it.
- **Cost:** One query in each commit of such a branch. If its `recover` fails for another reason than `UnsupportedOperationException`, the booking rolls back too. Every resource but xalog's gets a subclass of Narayana's XID, which serializes as the original class. The added time was not measured.
- **Left open by that fix:** Under Atomikos and in an imported transaction, the client neither creates the XID nor ends the branch. A wrapper that copies the XID, or does not pass `recover` to the branch's connection, hides the error under Narayana too.
- **Workaround:** Set `autosave=always` in the JDBC URL, or keep the resource in an instance field.
- **Resolution:** The object search and `ObservedXid` are removed, and dynamic proxies are refused. Any other wrapper without an `XAResource` field is [refused beside xalog](wrapper-splits-booking.md).
- **Test:** `DatabaseBranchTest.unsupportedResourceIsRefused` and `ResourceSafetyTest.unknownResourceIsRefused`.
