# With Derby, a statement after the transaction's timeout commits alone

Status: closed; another vendor's bug
Scripts: java21/derby-timeout-commits-statement-alone

- **Found by:** a model tester, on real processes. 0.2.0 has the bug only under Atomikos.
- **Symptom:** A booking exceeds its timeout between two inserts through DBCP. It gets `RollbackException`, and the second row stays. With Agroal, that row stays locked.
- **Cause:** The manager passes its timeout to `XAResource.setTransactionTimeout`. Derby then rolls its branch back itself, and the connection returns to auto-commit mode, while the transaction is still active.
- **Fix:** `GuardedTransaction` passes no timeout to its resources. xalog's resource reads it from the transaction when its branch starts.
- **Cost:** Under Narayana, a resource that implements XA timeouts keeps its locks until the application completes the transaction, or until its own default timeout.
- **Option that lost, by reading:** Setting `xaTransactionTimeoutEnabled=false`. The nodes would lose the timeout too, and Narayana may have read that setting before the client starts.
- **Left open by that fix:** Atomikos and Narayana's imported transactions still pass the timeout. No fix was attempted, for lack of time. A timeout that is configured in Derby itself probably has the same effect; that was not run.
- **Workaround:** Under Atomikos, use its own pool.
- **Resolution:** Derby is refused, and Narayana passes its timeout to every resource again. See [the decision](../java-supported-resources.md).
- **Test:** `DatabaseBranchTest.unsupportedResourceIsRefused`.
