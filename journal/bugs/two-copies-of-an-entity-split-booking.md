# A booking that changes or merges two copies of one JPA row can commit without one change

Status: fixed
Scripts: none

- **Found by:** a model tester, in a survey on real processes.
- **Symptom:** The store's half commits, and the row lacks a change, in three cases:
  - The booking increments one property in a detached entity and in its own copy. xalog then has 2 slots, and PostgreSQL 1.
  - It merges into a copy that a read-only query has loaded, which writes nothing.
  - After a rollback, it merges the outdated instance, which undoes its own update. That is JPA's rule.
- **Cause:** [The starter's check](../spring-entity-changes.md) counts any update or merge of that property by the transaction as a save.
- **Fix:** An update of the transaction's own copy supersedes only a change that precedes the transaction. A later change needs a merge after it. A merge into a read-only copy saves nothing. A merge that replaces the transaction's own change to the row, flushed or not, rolls it back.
- **Option that lost:** Comparing the saved value with the changed one. Two increments of 0 both give 1.
- **Cost:** A booking that assigns the same value to both copies is refused too, for the same reason.
- **Test:** In `EntityChangeTest`, `bookingThatIncrementsTwoCopiesIsRefused`, `bookingThatMergesIntoAReadOnlyCopyIsRefused`, `bookingThatMergesOverItsOwnUpdateIsRefused` and `transactionThatJtaBeganMayRepeatOnlyAFailedChangeInItsOwnCopy`, which failed without the fix.
