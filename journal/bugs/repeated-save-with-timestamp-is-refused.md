# The third save of one instance is refused if a callback sets a timestamp inside its embeddable

Status: fixed
Rank: 4
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** An application changes and saves only one detached or suspended instance. Its third write rolls back if the entity has `@UpdateTimestamp`, or a timestamp in an `@Embedded` audit object. A regression since 0.3.0, also without xalog.
- **Cause:** The second merge copies the old timestamp into the copy, so the update marks it as outdated. [The exemption for callbacks](second-merge-of-audited-entity-is-refused.md) sees only a value that the flush event replaces. Hibernate generates `@UpdateTimestamp` later, and a callback changes an embeddable in place.
- **Fix:** A timestamp that Hibernate generates in each update gets no mark. Other generators keep theirs, because they may compute a value from the outdated one. If only a callback has changed a property of a merge's copy, its new value becomes the reference for that merge, so an earlier or later change to another field still marks the embeddable.
- **Option that lost:** Exempting the embeddable would let a merge undo a booking's update of another field.
- **Test:** In `OutdatedEntityExemptionTest`, `entityWithAnUpdateTimestampMayBeMergedRepeatedly` and `entityWithAnEmbeddedTimestampMayBeMergedRepeatedly`, with `mergeOverAnotherFieldOfAnEmbeddedTimestampIsRefused` for the limit.
