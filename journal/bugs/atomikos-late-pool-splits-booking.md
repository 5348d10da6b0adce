# Atomikos deletes a commit while a database's pool is not registered

Status: fixed
Scripts: clients7/atomikos-late-pool-splits-booking, clients7/atomikos-shutdown-drops-database-decision

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** After a crash, the JVM restarts with a pool that registers at its first use, or stops after its pool has closed. A later scan rolls back PostgreSQL's half of dozens of committed bookings.
- **Cause:** Atomikos deletes a commit once the resources that happen to be registered have no branch of it. The check of resource names covered only xalog's nodes.
- **Fix:** Each record names its XA resources, and recovery may delete it only if each is a node that it has scanned. Counting a database's scan too [was wrong](atomikos-standby-scan-drops-commit.md). Refusing `init()` without every earlier resource lost, because pools register late by default. Cost: any other record that its thread has not finished stays for ever.
- **Test:** `CrashRecoveryTest.commitsOutlastARunInWhichTheDatabaseIsNotRegistered`.
