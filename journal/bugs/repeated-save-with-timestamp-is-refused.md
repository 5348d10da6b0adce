# The third save of one instance is refused if a callback sets a timestamp inside its embeddable

Status: open
Rank: 4
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** An application changes and saves only one detached or suspended instance. Its third write rolls back if the entity has `@UpdateTimestamp`, or a timestamp in an `@Embedded` audit object. A regression since 0.3.0, also without xalog.
- **Cause:** The second merge copies the old timestamp into the copy, so the update marks it as outdated. [The exemption for callbacks](second-merge-of-audited-entity-is-refused.md) sees only a value that the flush event replaces. Hibernate generates `@UpdateTimestamp` later, and a callback changes an embeddable in place.
- **Fixed so far:** A timestamp that Hibernate generates in each update gets no mark. Other generators keep theirs, because they may compute a value from the outdated one.
- **What remains:** The embeddable. Marks belong to top-level properties, so comparing deep copies around the callbacks would exempt all of its fields, and a merge could undo a booking's update of another one. A safe fix needs a mark for each field, which was not tried.
- **Workaround:** Continue with the result of `save`, or move the timestamp to a `@MappedSuperclass`.
- **Test:** `OutdatedEntityExemptionTest.entityWithAnUpdateTimestampMayBeMergedRepeatedly`. The rest has `knownBugRepeatedMergeOfAnEntityWithAnEmbeddedTimestampIsRefused`.
