# Atomikos deletes a commit while a database's pool is not registered

Status: fixed
Scripts: clients7/atomikos-late-pool-splits-booking, clients7/atomikos-shutdown-drops-database-decision

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** After a crash, the JVM restarts with a pool that registers at its first use, or stops after its pool has closed. A later scan rolls back PostgreSQL's half of dozens of committed bookings.
- **Cause:** Atomikos deletes a commit once the resources that happen to be registered have no branch of it. The check of resource names covered only xalog's nodes.
- **Fix:** Each record names its XA resources, and recovery may delete it only after a complete scan of each. Refusing `init()` without every earlier resource lost, because pools register late by default. Cost: an imported record names none and stays for ever, as does a crash's record whose resource is renamed. Neither causes work beyond a comparison in each scan.
- **Test:** `CrashRecoveryTest.commitsOutlastARunInWhichTheDatabaseIsNotRegistered`.
