# A `save` of an inner `save`'s result undoes a later booking of that row

Status: closed; a [stated limit](../../docs/spring-boot.md#jpa-entities), with the same result without xalog
Rank: 2
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** Under open-in-view, a `REQUIRES_NEW` method returns `repository.save(order)` for an entity without `@Version`. Another thread, or a `@Modifying` query of the outer transaction, then books on that row. The caller sets the status of the result and saves it. The booking stays on xalog, and is undone in PostgreSQL.
- **Cause:** By reading, the merge is compared with the stored values of its target. That is the request's own instance, which lacks the booking too.
- **Left to try:** Reading the row before such a merge. No fix has been tried.
- **Workaround:** `@Version`.
- **Test:** `InnerMergeResultTest.knownBugMergeOfTheResultOfAnInnerMergeUndoesAConcurrentUpdate`.
- **Resolution:** JPA does the same under `JpaTransactionManager`, and since [the removal of the entity tracking](../spring-jpa-parity.md) the starter corrects no form of it. `JpaComparisonTest` replaces the tests named above.
