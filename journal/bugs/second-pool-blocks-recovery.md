# Narayana's recovery commits through another pool's role, so an acknowledged booking stays half applied

Status: fixed
Scripts: libraries/second-pool-blocks-recovery

**Found by:** a model tester, on real processes.

**Severity:** `commit()` returns and xalog's half is visible, but PostgreSQL's branch stays prepared, with its locks, until an operator commits it. Every scan fails with `permission denied to finish prepared transaction`.

**Trigger:** PostgreSQL restarts during a commit. The JVM has two Agroal pools for one database, and the later pool's role is a member of the earlier one's (`GRANT writer TO batch`). The manual itself advises a second pool with its own role.

**Runs:** 3 of 3. `--control` (no membership) passes, as do the reverse order of the pools (`--jvms=2`) and `--manager=atomikos`.

With the opposite grant, as for a writer that inherits a reader's role, the reader's branch stays prepared if the writer's pool opens last (1 run of a variant of this script).

**0.3.0:** has it too (`--client=old`).

**Cause:** pgjdbc's `recover` lists every branch for which `pg_has_role(current_user, owner, 'member')`, but PostgreSQL lets only the owner or a superuser decide one. Narayana's `updateIfEquivalentRM` takes two resources that list one XID for the same resource manager, and keeps the later one in every scan.

**Fix:** that of [the interceptor](recovery-skips-pool-interceptor.md).

**Test:** `recoveryCommitsWithTheRoleThatOwnsTheBranch`, which failed without the fix.
