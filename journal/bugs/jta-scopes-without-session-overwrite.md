# In a transaction that JTA began, a scope without `getSession` loses its entity change

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes, as the rest of [an earlier bug](jta-scopes-overwrite-each-other.md).
- **Symptom:** Without open-in-view, two `@Transactional` methods increment a column, and their caller increments a counter twice. The transaction commits with 2 on xalog and 1 in PostgreSQL.
- **Cause:** The starter flushed a scope's closed session only if that scope had called `getSession`. Spring reports no other scope.
- **Fix:** `ClosedSessionFlush` flushes the transaction's closed sessions before another session's first load or query. Hibernate has no event before a load by a natural ID or by several IDs. Such a first load is refused if a closed session has an unflushed change to its row.
- **Option that lost, by reading:** A refusal of any row in two sessions would also refuse the merge of an entity that an earlier scope has loaded.
- **Cost:** Rows are locked earlier, and a load may throw an earlier scope's flush error, also in a JTA transaction without xalog. Transactions that Spring began are unaffected.
- **Test:** In `UserTransactionEntityTest`, `scopesWithoutASessionCommitTheirEntityChanges` and `multiLoadOfARowThatAnEarlierScopeHasChangedIsRefused`. Both failed without the fix.
