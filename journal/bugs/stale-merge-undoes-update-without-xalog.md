# After a rollback that used only xalog, a merge of the detached entity undoes a later update without a write to a store

Status: fixed
Scripts: none

- **Found by:** a model tester, as a lead in a survey on real processes.
- **Cause:** Under open-in-view, the starter makes every rollback detach the request's entities, which 0.3.0 did not. [It marks a property as outdated](fallback-lets-save-undo-booking.md) only if the updating transaction has written to a store.
- **Fix:** Every commit marks the properties that it wrote in the detached instances of the row. It also marks the suspended ones, which had the same fault: [with one exception](../spring-entity-changes.md#outdated-instances).
- **What failed:** Marking each written property refused the second `save` of an entity with a `@PreUpdate` timestamp. A property that a flush's callback sets, or whose value the instance has, now gets no mark.
- **Test:** In `EntityChangeTest`, `mergeThatWouldUndoAnUpdateWithoutXalogIsRefused`, `innerUpdateWithoutXalogMayBeOverwrittenOnlyByAnAssignment` and `entityMayBeMergedRepeatedlyAlthoughACallbackChangesItsCopy`, which failed without the fix.
