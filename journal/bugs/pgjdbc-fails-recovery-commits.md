# pgjdbc 42.7.11 fails recovery's commits with `autoCommit=false`

Status: fixed
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** On a recovery connection that the application registers itself, [the scan opens a transaction](narayana-auto-commit-off-blocks-recovery.md), and the commit then fails. The branches keep their locks while scans repeat it.
- **Fix:** With `AgroalIntegration`, where it was observed, each recovery call has its own connection. [Any other resource is wrapped](silent-postgresql-blocks-other-pools.md), and a scan rolls back the transaction that it has opened, if the connection had no transaction or branch before.
- **Test:** In `ResourceSafetyTest`, `firstRecoveryScanCommitsWithoutAutoCommit`, and `registeredResourceCommitsAfterItsScanHasOpenedATransaction`, which failed without the fix. The project builds with 42.7.15, so that test's resource opens the transaction itself.
