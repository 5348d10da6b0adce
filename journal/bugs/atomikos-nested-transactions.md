# Atomikos's nested transactions split bookings and backups, and leave branches in doubt

Status: fixed
Scripts: clients1/atomikos-nested-branch-stays-in-doubt, clients1/atomikos-nested-deferred-write-skew, clients1/atomikos-nested-rollback-loses-commit, clients1/atomikos-nested-splits-fleet-backup, clients1/atomikos-nested-timeout-splits-booking, operator1/fleet-restore-splits-nested-transaction, operator1/nested-branch-stays-in-doubt

- **Found by:** two model testers.
- **Symptom:** with a nested `begin()`, a fleet restore had half of a booking, a slow vote split one, one item's rollback erased another's although `commit()` returned, deferred locking allowed write skew, and a JVM's crash left a branch locked for ever.
- **Cause:** a subtransaction has its own global ID and timeout, so nothing links its branches to its root's. Two subtransactions on one node can also share a branch. Its vote has a log record, which the client took for a decision.
- **Fix:** the client turns `allow_subtransactions` off, so a nested `begin()` throws, as under Narayana. The import of an old log drops the votes that have no decision. Refusing only xalog's enlistment in a subtransaction lost, because a database's branch in one has the same timeout. Cost: no `Propagation.NESTED` through JTA in that JVM.
- **Test:** `DefaultSettingsTest.nestedTransactionIsRefused`; `LogImportTest.voteOfASubtransactionWithoutADecisionIsRolledBack`.
