# Under Atomikos with pgjdbc 42.7.11, a rollback commits a PostgreSQL branch

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** A transaction holds two connections of Atomikos's pool at once, closes them, and borrows another, as `JdbcTemplate` beside Hibernate does. The caller gets a rollback, and PostgreSQL keeps a row, in 6 of 12 bookings. With pgjdbc 42.7.15 nothing splits, but a connection returns to the pool in an open transaction.
- **Cause:** Atomikos joins the first ended branch on any connection, and leaves the branch with that connection although pgjdbc refuses `TMJOIN`. For the rollback of a foreign XID, pgjdbc 42.7.11 enables auto-commit, which commits that connection's own branch.
- **Fix:** Each lookup of the transaction records the first `XAResource` of each branch. Before a prepare, a one-phase commit or a rollback, `BranchResources` restores it in each ended PostgreSQL branch. On real processes with 42.7.11, 0 of 12 bookings split, and 0 of 200 with Hibernate.
- **Cost:** Each lookup copies the list of participants. The statement that attempts the join still fails, as it does without xalog: 15 of those 200 bookings rolled back.
- **Fixed later:** [An application's own enlistments](postgresql-branch-commits-alone.md) with no lookup between them. That entry also tests the one-phase commit of an imported transaction.
- **Options that lost:** Requiring 42.7.15 refuses Spring Boot's default driver, and leaves the open transaction in the pool.
- **Test:** `DatabaseBranchTest.branchCompletesOnItsOwnConnectionAfterAFailedJoin`, with 42.7.15.
