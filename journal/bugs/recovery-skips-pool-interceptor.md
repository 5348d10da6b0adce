# Recovery's connections skip the Agroal pool's interceptors, so a role that one selects cannot commit

Status: fixed
Scripts: libraries/recovery-skips-pool-interceptor

**Found by:** a model tester, on real processes.

**Severity:** after a crash in a commit, the booking stays half applied, and PostgreSQL's branch keeps its locks until an operator commits it. Each scan gets `permission denied to finish prepared transaction`.

**Trigger:** uncommon. The pool runs `SET ROLE writer` in `AgroalPoolInterceptor.onConnectionCreate`, and the JVM dies during a commit.

**Runs:** 3 of 3. `--control` (the same statement as `initialSql`) passes.

**0.3.0:** passes (`--client=old`), because its recovery borrowed from the pool. **A regression** of 9da4ce35.

**Cause:** `PoolIntegration.addResourceRecoveryFactory` uses a new `ConnectionFactory`, and only the pool calls interceptors. The branch belongs to `writer`, and recovery runs as the login role.

**Fix:** before a decision, recovery takes the role that owns the branch, unless it is a superuser. Calling the pool's interceptors lost, because it would not fix [two pools](second-pool-blocks-recovery.md).

**Test:** `recoveryCommitsWithTheRoleThatOwnsTheBranch`, which failed without the fix.
