# A booking that changes or merges two copies of one JPA row can commit without one change

Status: open
Rank: 2
Scripts: none

- **Found by:** a model tester, in a survey on real processes.
- **Symptom:** The store's half commits, and the row lacks a change, in three cases:
  - The booking increments one property in a detached entity and in its own copy. xalog then has 2 slots, and PostgreSQL 1.
  - It merges into a copy that a read-only query has loaded, which writes nothing.
  - After a rollback, it merges the outdated instance, which undoes its own update. That is JPA's rule.
- **Cause:** [The starter's check](../spring-entity-changes.md) counts any update or merge of that property by the transaction as a save.
- **Tried:** Nothing yet. Comparing the saved value with the changed one may cover the first two.
- **Test:** None.
