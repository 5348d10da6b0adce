# Deploying the new client beside that of 0.3.0 in one JVM unlocks the decision log

Status: open
Rank: 2
Scripts: sessions/new-deployment-unlocks-old-log

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** Another JVM then opens and replaces the log, and the running JVM loses its later decisions. After its crash, xalog's half of a booking is committed and PostgreSQL's stays in doubt.

**Promise:** promise (a), the decision log is locked. CHANGELOG.md: the log "no longer splits a booking ... after a second deployment in one JVM".

**Trigger:** rare. An application server runs the client of 0.3.0, and the upgrade is deployed beside it and refused. A second JVM with that name and directory starts later. Needs `MAVEN_REPOSITORY_0_3_0`, a local Maven repository with the client of a9fe181b.

**Runs:** 3 of 3. `--control` passes, as do `--first=new` and `--first=new --second=old`.

**0.3.0:** has it too (`--second=old`). The fix misses the upgrade itself.

**Cause:** 0.3.0 holds no `.guard` lock, so `LockedFile.lockFile` opens the `.lock` file. `acquireLock` gets `OverlappingFileLockException` and closes the channel, which releases the process's POSIX lock.

**Suggested fix:** after that exception on the `.lock` file, never close the channel, and keep it reachable beyond the class loader, for example from a shutdown hook that has only JDK classes. Say in docs/upgrade.md that the JVM must restart.

**Test:** [`reproductions/sessions/new-deployment-unlocks-old-log`](../../reproductions/sessions/new-deployment-unlocks-old-log/run), which is expected to fail.

The promises:

- (a) The decision log `xalog-NAME.decisions` is locked, and JVMs with different names may share its directory.
