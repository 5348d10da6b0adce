# One `save` in an `afterCommit` hook is refused if `@PreUpdate` changes an embeddable of the entity

Status: fixed
Rank: 3
Scripts: none

- **Found by:** a test for [the form with a direct property](timestamp-refuses-save-in-hook.md).
- **Symptom:** A `REQUIRES_NEW` method in the hook loads an association or a proxy of the suspended `EntityManager`, changes the entity, and saves it. It is refused for writing "two instances", before any vote, also without xalog.
- **Cause:** Both instances are flushed. The callback changes the original's embeddable in place, which looks like a change after the merge.
- **Options that lost, by reading:** Exempting the embeddable would hide a change to its other fields. No fix was tried.
- **Workaround:** Load the entity inside the hook's transaction, or use `@TransactionalEventListener`.
- **Test:** `OutdatedEntityExemptionTest.knownBugMergeInAHookWithAnEmbeddedTimestampIsRefused`.
- **Resolution:** The check that caused it went with [the removal of the entity tracking](../spring-jpa-parity.md). `JpaComparisonTest` replaces the tests named above; the trigger itself was not run again.
