# An Agroal pool with `transactionRequirement(STRICT)` opens no connection

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes. A regression; 0.3.0 works.
- **Symptom:** Each borrow that needed a login failed with `Connection acquired without transaction`, so the starter did not start.
- **Cause:** `BackgroundLogin` grew the pool by a borrow on another thread, outside the transaction.
- **Fix:** It is removed.
- **Cost:** [The bug that it fixed](borrow-waits-for-silent-login.md) is open again.
- **Test:** `DatabaseBranchTest.poolThatRequiresATransactionOpensAConnection`, which failed without the fix.
