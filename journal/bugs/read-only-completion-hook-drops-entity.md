# In a transaction begun through JTA, a `beforeCompletion` hook of a read-only scope can book without that scope's entity

Status: open
Rank: 2
Scripts: none

- **Found by:** a model tester, on real processes. A test of the fix showed the remaining case.
- **Symptom:** A Spring `beforeCompletion` hook of a transaction with `readOnly = true` makes its first `getSession` call and changes an entity. xalog commits and PostgreSQL does not, as in 0.3.0.
- **Cause:** The first `getSession` call registered `ReadOnlyCheck`, but Spring had already copied its list of synchronizations for that phase.
- **Fixed part:** Every read-only transaction that Spring begins gets the check at once. In one that the application begins through JTA, the first `getSession` call registers the JTA synchronization directly. Both also detect an `EntityManager` that the hook creates. The cost is two synchronizations for each read-only transaction beside JPA; not measured.
- **What remains:** The application begins the transaction through JTA, without open-in-view. A read-only Spring scope joins it and loads an entity. Its hook changes that entity and makes the transaction's first `getSession` call, but no JPA call.
- **Why it remains:** Spring calls no listener for a scope that joins, and unbinds the `EntityManager` before the hook, so the direct registration finds none. Refusing the write regardless would also refuse transactions that never use JPA. A fix must record the `EntityManager` in the JTA transaction when it joins.
- **Test:** `CompletionHookTest`'s `bookingInBeforeCompletion...` and `bookingAfterTheRelease...` tests cover the fixed part. `knownBugBookingAfterTheReleaseOfAReadOnlyParticipantsEntityManagerDropsTheEntity` is an expected failure.
