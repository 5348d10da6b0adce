# After another thread's setRollbackOnly, Agroal commits a repeated statement alone

Status: closed; another vendor's bug
Scripts: clients19/agroal-concurrent-rollback-only-commits-row

- **Found by:** a model tester, on real processes.
- **Symptom:** Under Narayana, another thread marks a booking while it borrows a connection. The borrow fails, the application repeats it, and PostgreSQL keeps that row after the rollback.
- **Cause:** Agroal stores the connection in the transaction before it enlists it, and leaves it there if the enlistment fails. The next borrow takes it for enlisted, and its return to the pool commits.
- **Fix:** `GuardedTransaction` clears that entry after a failed enlistment, so the next borrow fails too. Of the script's 3,000 bookings, 125 left a row before, and none after. The test passes with Agroal 2.5, 2.8 and 3.2.
- **Cost:** The client recognizes Agroal by its package name.
- **Left open by that fix:** The client cannot subclass an imported transaction. By reading, Agroal also resets the refused connection when the transaction completes, although it may have lent it again.
- **Resolution:** `AgroalIntegration` locks the transaction's status during the enlistment, and Agroal is refused without it. That replaces the fix above. See [the decision](../java-supported-resources.md).
- **Test:** `DatabaseBranchTest.abortAtAnyStepLeavesAllRowsOrNone`.
