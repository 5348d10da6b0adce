# A transaction that `UserTransaction` begins may merge an outdated entity

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** Such a merge undid a booking: 1 slot on xalog and 0 in PostgreSQL.
- **Cause:** The checks of such a transaction began only at its first `getSession`.
- **Fix:** 6b917bda, which [marks outdated instances](../spring-entity-changes.md#outdated-instances) and checks the marks in Hibernate's events. The merge event itself registers the refusal.
- **Test:** `EarlierEntityTest.mergeOfAnOutdatedEntityIsRefusedInATransactionThatJtaBegan`. It was written after the fix; only the tester's script was seen to fail.
