# After PostgreSQL restarts, recovery reuses a dead pooled connection

Status: fixed
Scripts: spring/recovery-keeps-a-dead-connection

- **Found by:** a model tester, on real processes.
- **Symptom:** An acknowledged booking stayed prepared through ten scans, until the JVM booked again.
- **Cause:** Agroal's recovery resource borrows from the pool, and returns a failed connection without flushing it.
- **Fix:** `RecoveryResource` opens a connection with the pool's settings for each call. That also removes the `NullPointerException` of Agroal's resource, which closed a connection that it had failed to open.
- **Option that lost:** Requiring `poolRecovery(false)` would refuse the manual's own bean, and skips the pool's `initialSql`, which may select the role that owns the branches.
- **Cost:** One connection beyond the pool's size, and a handshake for each scan and each decision.
- **Test:** `ResourceSafetyTest.recoverySurvivesTheLossOfAllConnections`.
