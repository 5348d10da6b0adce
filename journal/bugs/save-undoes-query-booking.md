# A `save` of an earlier entity undoes some updates that a booking has made with SQL

Status: closed; a [stated limit](../../docs/spring-boot.md#jpa-entities), with the same result without xalog
Rank: 2
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** A booking updated an order with a `@Modifying` query, inside `REQUIRES_NEW` or after a rollback. The controller then saved its instance: 1 slot on xalog and 0 in PostgreSQL. That form is fixed.
- **Cause:** A statement raises no event, so [no instance was marked](../spring-entity-changes.md#outdated-instances).
- **Fixed so far:** After each booking, the next write of each detached or suspended instance first reads its row. A column that has changed is marked, unless the instance has assigned it and it is no number. A merge inside the booking that ran the statement [is compared with the row](save-after-rollback-undoes-other-booking.md).
- **Cost:** One `SELECT` for each such instance that is written, and one copy of its values. The read cannot tell who changed the row, so it also refuses a write that would lose another thread's update.
- **What failed:** Reading the row only after a booking with a detected statement missed raw connections, `UPDATE ... RETURNING` queries and stored procedures.
- **What remains:** a statement in the `EntityManager` that still manages the instance, as under Spring's own managers; a change only to a time, a floating-point number, an embedded or mutable value, an association, a collection or a column with a write expression; and an assignment to a column that is no number. A model tester showed the first on real processes, and the others are by reading. No fix for the other types of value was tried.
- **Tried and undone, for the first case:** `requireRowChecks` also required the read for each entity of the request's own `EntityManager`, with its stored values after the booking's flush. On real processes, that refused the `save` that undoes the booking, and no correct one of 1,500 random programs. But it also refused the second booking of a plain request, without any statement, inner transaction or rollback: persist an order in one booking, and add to its amount in the next, with a trigger that converts its status to upper case. 0.3.0 and the current code commit both. The read cannot tell [a transformed value](transformed-value-refuses-save.md) from a statement's, and it adds a `SELECT` to each update after a booking.
- **Options that lost:** By reading: a comparison of every column refuses each entity whose time a trigger has set. Reading each row before and after the booking has no such error, but costs two statements for each suspended entity in each inner booking.
- **Workaround:** `refresh` the entity after the booking.
- **Test:** In `EarlierEntityTest`, `mergeThatWouldUndoABookingsStatementIsRefused` and `updateAfterAnInnerBookingsStatementNeedsARefresh` failed without the fix, as did `InnerUpdateTest.mergeAfterARollbackDoesNotUndoAStatementOfItsOwnBooking`. The expected failure is `knownBugUpdateUndoesAStatementOfItsOwnEntityManager`.
- **Resolution:** JPA does the same under `JpaTransactionManager`, and since [the removal of the entity tracking](../spring-jpa-parity.md) the starter corrects no form of it. `JpaComparisonTest` replaces the tests named above.
