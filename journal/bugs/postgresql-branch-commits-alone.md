# On two paths, a booking that is reported as rolled back leaves a row in PostgreSQL

Status: fixed
Scripts: known/known-b12-postgresql-branch-commits-alone

- **Found by:** a model tester, on real processes.
- **Symptom:** Under Atomikos with pgjdbc 42.7.11, a rollback after a failed join of the application's own enlistments committed a row. Under Narayana, an operator committed the first branch by hand, and the caller got `RollbackException`.
- **Cause:** [The branches' connections](atomikos-join-commits-database-half.md) were recorded only at a lookup of the transaction. And SQLSTATE 42704 was taken for proof of a rollback, although a commit leaves the same answer.
- **Fix:** Each direct enlistment of a PostgreSQL resource records them first. After 42704 the other branches still roll back, but the caller gets `HeuristicMixedException`, as after any contrary decision of an operator.
- **Options that lost:** Committing the others would be atomic after an operator's commit, but split the booking after a rollback or a failover that lost the prepare. `pg_xact_status` could tell the two apart, but needs a query in every branch.
- **Cost:** That enlistment visits every running transaction. An operator's rollback of the first branch is now reported as a hazard too.
- **Test:** In `ResourceSafetyTest`, `branchCompletesOnItsOwnConnectionAfterAFailedJoinWithoutALookup` and `firstBranchThatAnOperatorHasDecidedIsNotReportedAsRolledBack`. `importedBranchCommitsOnItsOwnConnectionAfterAFailedJoin` passed before the fix too.
