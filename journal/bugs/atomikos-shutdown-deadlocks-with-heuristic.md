# Atomikos's forced shutdown deadlocks with a commit that ends heuristically

Status: open
Rank: 3
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Atomikos's forced shutdown deadlocks with a commit that ends with a heuristic exception. [journal/bugs/atomikos-forced-shutdown-deadlocks.md](../../journal/bugs/atomikos-forced-shutdown-deadlocks.md).

Observed. No test; the reproducing test was removed. No attempt. Untried and rejected: take the lock of `Configuration` around each commit.
