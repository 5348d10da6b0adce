# A completion hook of a read-only transaction cannot book through `UserTransaction`

Status: fixed
Scripts: none

- **Found by:** a model tester. [An earlier fix](read-only-completion-hook-drops-entity.md) caused it.
- **Symptom:** Under open-in-view, an `afterCompletion` hook of a read-only transaction begins a JTA transaction and writes to a store. Its commit rolls back with "readOnly = true has written to xalog".
- **Cause:** Spring clears its read-only flag only after the hooks, and `registerChecks` took it for that of the new transaction.
- **Fix:** The flag refuses no transaction that JTA began. [The sessions' flush modes and changes](jta-outer-transaction-hides-suspension.md) decide.
- **Cost:** None.
- **Test:** `UserTransactionEntityTest.bookingInTheCompletionHookOfAReadOnlyTransactionCommits`, which failed without the fix.
