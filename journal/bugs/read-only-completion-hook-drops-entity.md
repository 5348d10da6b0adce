# In a transaction begun through JTA, a `beforeCompletion` hook of a read-only scope can book without that scope's entity

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes. A test of the fix showed the remaining case.
- **Symptom:** A Spring `beforeCompletion` hook of a transaction with `readOnly = true` makes its first `getSession` call and changes an entity. xalog commits and PostgreSQL does not, as in 0.3.0.
- **Cause:** The first `getSession` call registered `ReadOnlyCheck`, but Spring had already copied its list of synchronizations for that phase.
- **Fix:** Every read-only transaction that Spring begins gets the check at once, which also detects an `EntityManager` that the hook creates. In one that JTA began, [`UnflushedEntityCheck`](jta-outer-transaction-hides-suspension.md) finds the scope's session, although Spring has unbound and closed it.
- **What failed:** Deciding by the read-only flag and the bound `EntityManager`s at the first `getSession` call. That missed a released one, and [refused valid writes](read-only-flag-refuses-jta-hook.md).
- **Cost:** Two synchronizations for each such transaction beside JPA; not measured.
- **Test:** `CompletionHookTest`'s `bookingInBeforeCompletion...` and `bookingAfterTheRelease...` tests. That of a participant failed without the second check.
