# The second merge of a detached entity with a `@PreUpdate` timestamp is refused

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** After a rollback, the second booking that merged the entity rolled back, although its callback would have set the timestamp again.
- **Cause:** The callback changed only the managed copy, so the property was marked.
- **Fix:** 6b917bda, which [marks outdated instances](../spring-entity-changes.md#outdated-instances) and checks the marks in Hibernate's events. A property that a callback sets is not marked.
- **Test:** `EntityChangeTest.entityMayBeMergedRepeatedlyAlthoughACallbackChangesItsCopy`.
