# Under Atomikos, a prepare of over 20 s keeps PostgreSQL's rows locked for 5 minutes

Status: fixed
Scripts: changes/atomikos-timeout-leaves-prepared-branch

- **Found by:** a model tester, on real processes.
- **Symptom:** PostgreSQL finished a prepare after its call had timed out. The transaction rolled back, but that branch and its row locks stayed for 305 s. A regression of a82198fb.
- **Cause:** The [timeout](silent-postgresql-blocks-other-pools.md) closes the connection, so the rollback fails too. Atomikos's recovery rolls a branch back only after it has listed it for `max_timeout`.
- **Fix:** `CoordinatorObserver` records each transaction whose rollback ends in a heuristic state, and each scan rolls back its listed branches. That rollback passes the same check against the decision log as any other.
- **Options that lost:** Without the timeout, a silent server keeps the stores' locks until TCP gives up.
- **Cost:** One ID in memory for each such transaction. The slow prepare still fails, with a heuristic hazard, unless `socketTimeout` is longer. After a restart of the JVM, Atomikos's own delay applies, as to any branch without a decision.
- **Test:** `ResourceSafetyTest.atomikosRollsBackAPrepareThatEndsAfterItsTimeout`.
