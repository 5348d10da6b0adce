# A `save` of an earlier entity undoes some updates that a booking has made with SQL

Status: open
Rank: 2
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** A booking updated an order with a `@Modifying` query, inside `REQUIRES_NEW` or after a rollback. The controller then saved its instance: 1 slot on xalog and 0 in PostgreSQL. That form is fixed.
- **Cause:** A statement raises no event, so [no instance was marked](../spring-entity-changes.md#outdated-instances).
- **Fixed so far:** After a booking with a JPQL or native update, or with Spring's JDBC support, the next write of each detached or suspended instance first reads its row. A column that has changed is marked, unless the instance has assigned it and it is no number.
- **Cost:** One `SELECT` for each such instance that is written, and a copy of its values in each such booking. The read cannot tell who changed the row, so it also refuses a write that would lose another thread's update. Hibernate's only sign of an update query is an action for the end of the transaction, which a cached entity or a post-commit listener also leaves.
- **What remains:** a statement on a raw `Connection`, or from `JdbcTemplate` in a transaction that JTA began; a change only to a time, a floating-point number, an embedded or mutable value or an association; an assignment to a column that is no number; and a merge inside the booking that ran the statement. The first is tested, and the others are by reading. A model tester showed three more on real processes, all as in 0.3.0: a native `UPDATE ... RETURNING` query and a stored procedure, which leave no such action, and an `executeUpdate` in the `EntityManager` that still manages the instance. A fourth, a `RETURNING` query after the merge of a changed suspended entity, [is refused](../spring-entity-changes.md#merges-of-suspended-instances).
- **Options that lost:** By reading: a comparison of every column refuses an entity whose time the database has rounded, or that a trigger has set. Reading each row before and after the booking has no such error, but costs two statements for each suspended entity in each inner booking. A check after every booking covers raw connections, but refuses concurrent updates in programs that use only entities. So would counting each query as a statement; no fix for the `RETURNING` query or the procedure was tried.
- **Workaround:** `refresh` the entity after the booking.
- **Test:** In `EarlierEntityTest`, `mergeThatWouldUndoABookingsStatementIsRefused` and `updateAfterAnInnerBookingsStatementNeedsARefresh` failed without the fix. The expected failure is `knownBugMergeUndoesAnUndetectedStatement`, with a raw connection and a `RETURNING` query.
