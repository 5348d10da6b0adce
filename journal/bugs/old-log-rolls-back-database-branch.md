# After a lost or restored decision log, the manager rolls back one half of a committed booking

Status: fixed; the rest is outside the fault model
Scripts: none; the PostgreSQL case of jta/lost-log-with-id-file

- **Found by:** a model, while it fixed the lost log for xalog's branches.
- **Symptom:** the decision log is lost, or replaced by an older copy, while PostgreSQL lacks a commit that xalog has, or the reverse. The manager rolls the remaining branch back.
- **Cause:** a missing record was proof of a rollback for every branch with the manager's name.
- **Fix:** the log holds positive evidence. The IDs of both managers have a sequence number: Narayana's a counter for each process, and Atomikos's [one that the client generates](atomikos-fast-clock-claims-later-runs.md). Each run keeps the range of those that it has begun, which is durable before a transaction's first prepare. Recovery presumes a rollback only inside a range, in every resource. A lost log has none, and a copy lacks every transaction that began after it. Those stay in doubt, unless a xalog sibling is decided. Cost: up to one more sync of the log in each two-phase commit. Atomikos has no orphan filter, so the client replaces its recovery manager's instance by reflection.
- **Options that lost:**
  - Listing only Narayana's processes, the first fix, missed a copy from the middle of a run.
  - Reserving numbers in advance saves the sync, but a copy of an idle log then claims the next transactions, however late they come.
  - A record for each transaction cannot be removed until every resource has its rollback, which neither manager reports.
  - A record of a clean stop says nothing about a crash, which is when branches are in doubt.
  - Asking xalog for a committed sibling of a database's branch would stop that database's recovery while any node is down, and misses the case below.
- **A directory from before the upgrade,** restored with new modification times, looked to Narayana like a first import, which claims the database branches of every process that started before the old store's last write. An XID did not show which release made it. The client now starts the counter of Narayana's Uids at 2^29, and an import claims no database branch above that, whatever the clocks say. Cost: one more private field, and an operator for the undecided database branches of an old process that had created 2^29 Uids. The counter wraps after that many too, and the transactions that begin before the client has raised it again, usually one, have no mark. Narayana's wrapping plugin could mark the branch qualifier instead, but it is ignored if a pool has loaded `TransactionImple` before the registration.
- **Outside the fault model:** A copy that was taken while the transaction ran, if a branch is still in doubt at the restore. In execution A, the JVM prepares PostgreSQL and xalog, fails to log the decision, rolls back PostgreSQL and dies. In B, the log is copied after the prepares; the JVM logs the commit, commits PostgreSQL and dies, and the copy is restored. The log, the node and PostgreSQL's list of prepared branches are equal in both, because PostgreSQL keeps no outcome. A needs a rollback and B a commit. Only an operator for every crash would be safe.
- **The import:** A restored copy of a 0.2.0 log has no ranges, so its import estimated them from clock times, and claimed later transactions too. An import now delivers commits and presumes no rollback, and the estimates in existing logs are ignored. That also removed the mark at 2^29 and the `.decisions.imported` file. Cost: an operator for each branch that is undecided at the upgrade.
- **Test:** `CrashRecoveryTest.everyBranchOfALostLogStaysInDoubt` and `copyFromTheMiddleOfARunRollsBackNoLaterBooking`; `LostDecisionTest.copyFromBeforeTheBookingWaitsUntilASiblingIsDecided`. `CrashRecoveryTest.directoryFromBeforeTheUpgradeWithNewTimesClaimsNoLaterProcess`. In `LogImportTest`, `importedCopyOfAtomikosLogRollsBackNoLaterBooking`, `importedCopyOfNarayanaStoreRollsBackNoLaterBooking` and `claimOfAnEarlierImportRollsBackNothing`. A copy from the middle of a booking [is an open bug](old-jta-log-splits-running-booking.md).
