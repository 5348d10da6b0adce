# An update of an association, or of an entity with a generated value, is refused although the outdated column is in another table

Status: fixed
Rank: 4
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** A transaction loaded a `JOINED` subclass, an inner one set a column of the subclass's table, and the outer one set a column of the root table. It rolled back, although Hibernate updates only the tables with a dirty column. A regression since 0.3.0, also without xalog.
- **Cause:** The check assumed that an update writes every property.
- **Fixed so far:** An outdated basic property is exempt if all dirty properties are basic and in other tables, including a `@SecondaryTable`.
- **What remains:** The update event does not name its tables. So there is no exemption where a version or a generated value may add a table, nor for an association or embeddable, whose tables the check does not derive. A wrong guess would lose an update.
- **Workaround:** `refresh` the entity after the inner transaction, or add `@DynamicUpdate`.
- **Test:** `OutdatedEntityExemptionTest.updateIsRefusedOnlyInATableWithAnOutdatedColumn`. The rest has `knownBugUpdateOfAnAssociationInAnotherTableIsRefused`.
- **Resolution:** The check that caused it went with [the removal of the entity tracking](../spring-jpa-parity.md). `JpaComparisonTest` replaces the tests named above; the trigger itself was not run again.
