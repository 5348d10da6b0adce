# The manual omits what PostgreSQL needs, and what follows a failed borrow

Status: fixed
Rank: 4
Scripts: none

- **Found by:** a model tester, by reading. One run of its checker also reported a commit after a caught failure, as PostgreSQL restarted.
- **Cause:** The manual did not name `max_prepared_transactions` or `synchronous_commit`, or say that a failed borrow leaves the transaction active.
- **Fix:** docs/java-two-phase.md states them. The experiments below, on real processes, found no broken promise.
- **Without prepared transactions:** Both managers threw `RollbackException` within 90 ms, and logged PostgreSQL's hint, which names the setting.
- **`synchronous_commit`:** With `off` for the server, and `SET LOCAL` of `off` or `local`, a prepare and a `COMMIT PREPARED` each survived an immediate shutdown of PostgreSQL 15, which lost a plain insert every time. The server always flushes both, so the setting matters only for a standby.
- **Caught failures:** A connection that ended at the enlistment or at the first statement rolled the booking back under both managers; at the first statement, Atomikos reported `HeuristicMixedException`. Only a borrow whose login failed let the rest commit: it starts no branch, and the application has handled its exception. That fits the checker's report.
- **Test:** In `DatabaseStatementTest`, `disabledPreparedTransactionsRollBackTheBooking` and `caughtDisconnectionAtTheFirstStatementRollsBackTheBooking`. Both passed before too.
