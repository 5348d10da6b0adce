# A PostgreSQL primary that freezes before its failover stops Narayana's recovery for good

Status: fixed
Scripts: libraries/frozen-postgresql-login-stops-recovery

**Found by:** a model tester, on real processes.

**Severity:** `commit()` returns and xalog's half is visible, but the branch stays prepared on the new primary until the JVM restarts. Narayana's only recovery thread is blocked, so it replays nothing to any other resource either.

**Trigger:** an ordinary fault, with the manual's pool. The primary freezes (SIGSTOP of the postmaster) for 15 s, so its kernel still accepts connections, and a recovery scan starts meanwhile. Its machine is then cut off, and the synchronous standby is promoted. The script shortens the scan interval to 3 s; by default, the freeze must overlap one of the scans, which are 130 s apart.

**Runs:** 4 of 4, one of them with `sslmode=disable`. `--control` (no freeze) passes. `socketTimeout=20` in the URL is a workaround (2 of 2), but `loginTimeout=20` there is not (1 run; the cause was not examined).

**0.3.0:** had no timeout at all, by the earlier find; this script was not run on it. This is a gap in 7a02136c, the fix of `connectors/silent-postgresql-failover-stops-recovery`.

**Cause:** `RecoveryResource.callDatabase` sets the network timeout only after `openConnection` returns. The thread waits in pgjdbc's `ConnectionFactoryImpl.doAuthentication`, which has no timeout by default. The old primary has acknowledged the request's packet, so TCP never gives up. Recovery opens a connection for each call, so every scan is exposed.

**Fix:** the login runs on a thread of its own, and recovery waits for it for 20 s. A connection that opens later is closed.

**Cost:** each login that a frozen server never answers keeps one daemon thread and its socket.

**Test:** `recoveryContinuesAfterALoginThatNeverEnds`, which failed without the fix.
