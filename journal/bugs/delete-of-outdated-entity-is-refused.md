# The deletion of an entity with an outdated collection, association, embeddable or converted value is refused

Status: fixed
Rank: 4
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** `repository.delete(order)` of a detached or suspended entity rolls back if another copy has updated the row, even without xalog. A regression since 0.3.0.
- **Cause:** Spring Data calls `remove(merge(order))`, and the merge of [an outdated instance](../spring-entity-changes.md#outdated-instances) was refused whatever followed.
- **Fixed so far:** The commit decides. It exempts the outdated basic properties of a row that it has deleted after the merge, unless it has also updated or inserted that row since then. A soft deletion, or a second insert, would keep the old values.
- **What remains:** An outdated collection, association or embeddable. The merged references decide to which rows the deletion cascades, so an exemption could delete a row that a booking has assigned elsewhere. The deletion of a managed instance is also refused if its map is outdated, and any deletion if a converted value without `equals` is.
- **Workaround:** Call `deleteById`, or `refresh` a managed instance first.
- **Test:** `OutdatedEntityExemptionTest.outdatedEntityMayBeDeleted`, with `deletionDoesNotExemptARowThatIsInsertedAgain` and `softDeletionKeepsABookingsUpdate` for the limits. The rest has `knownBugDeletionOfAnEntityWithAnOutdatedCollectionIsRefused`.
- **Resolution:** The check that caused it went with [the removal of the entity tracking](../spring-jpa-parity.md). `JpaComparisonTest` replaces the tests named above; the trigger itself was not run again.
