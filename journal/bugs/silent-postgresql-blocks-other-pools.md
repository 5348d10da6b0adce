# A commit that Atomikos repeats on a silent PostgreSQL server has no timeout

Status: fixed
Scripts: none

- **Found by:** a model, while fixing [it for Agroal](silent-postgresql-failover-stops-recovery.md).
- **Symptom:** A commit that Atomikos's coordinator repeats after a heuristic state has no network timeout, so by reading it waits until TCP gives up. Nothing is lost.
- **First fix:** In a transaction with xalog, the prepare, commit and rollback of every PostgreSQL connection have the timeout of 20 s, under both managers, and so do Atomikos's scans. It ends before the connection's next use. The cost is that of Agroal: a slower call fails.
- **Also fixed:** Narayana's scans get the application's own resources through `RegisteredHelpers`. Each call on one of PostgreSQL, and each request to a helper for its resources, runs on another thread and fails after 20 s. Later calls fail at once until it returns. A network timeout lost: pgjdbc then closes the connection, and a helper with a fixed resource would never recover again.
- **Cause:** Before each repeated commit, the branch asks its resource for a new connection, and no event lies between that and the call.
- **Fix:** At the heuristic state, `RepeatedCallResource` replaces the branch's resource, and sets the timeout around each call.
- **Wrong guess:** That the repeated commit uses the pool's connection, which may have been lent again.
- **Test:** In `ResourceSafetyTest`, `xaCallOutsideAgroalHasATimeout`, `scanOfAtomikosHasATimeout`, `statementAfterACommitOutsideAgroalHasNoTimeout` and `silentRegisteredResourceDoesNotBlockTheRecoveryOfAnother`. The last failed without its fix, and replaces an expected failure that read the network timeout. `commitThatAtomikosRepeatsHasATimeout` also failed without its fix.
