# A `save` of a suspended or detached entity is refused if the database has transformed a value that the request wrote

Status: fixed
Rank: 3
Scripts: none

- **Found by:** a model tester, on real processes, for a suspended entity.
- **Symptom:** A request writes an entity, and later merges it in an inner transaction or after a rollback. That transaction is refused before any vote, also without xalog. It takes a column that stores another value than it got: through `@ColumnTransformer`, a trigger, a `@DynamicInsert` default, or a `double` in `numeric(9,2)`. An instance that was read from its row passes. A regression since 0.3.0.
- **Cause:** [The merge is compared with its row](save-after-rollback-undoes-other-booking.md), and the starter cannot tell the database's change from another writer's. Only [JSON text](json-text-fails-row-check.md), times and decimals have known forms.
- **Options that lost, by reading:** Ignoring such a column lets the merge undo another booking. Reading each row after its write costs a statement in every transaction. No fix was tried.
- **Workaround:** Load the entity inside the transaction that changes it.
- **Test:** `OutdatedEntityExemptionTest.knownBugMergeOfAValueThatItsColumnTransformsIsRefused`.
- **Resolution:** The check that caused it went with [the removal of the entity tracking](../spring-jpa-parity.md). `JpaComparisonTest` replaces the tests named above; the trigger itself was not run again.
