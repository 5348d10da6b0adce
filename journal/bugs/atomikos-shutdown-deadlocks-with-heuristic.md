# Atomikos's forced shutdown deadlocks with a commit that ends heuristically

Status: fixed
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Atomikos's forced shutdown deadlocks with a commit that ends with a heuristic exception. [journal/bugs/atomikos-forced-shutdown-deadlocks.md](../../journal/bugs/atomikos-forced-shutdown-deadlocks.md).

**Fix:** `ForcedShutdown` stops Atomikos's service on another thread, while the caller waits on the class lock of `Configuration`, which releases it. Taking that lock around each commit would serialize all commits.

**Cost:** each call through `Configuration.getTransactionService` passes a dynamic proxy. A concurrent `init()` no longer waits for the stop, and has no effect.

**Test:** `DatabaseBranchTest.forcedShutdownEndsBesideAFailingCommit`, which failed without the fix.
