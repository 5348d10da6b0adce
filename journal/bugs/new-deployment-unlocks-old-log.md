# Deploying the new client beside that of 0.3.0 in one JVM unlocks the decision log

Status: fixed
Scripts: sessions/new-deployment-unlocks-old-log

- **Found by:** a model tester, on real processes.
- **Symptom:** After the refused deployment, another JVM opened and replaced the log, and the running one lost its later decisions.
- **Cause:** 0.3.0 holds no `.guard` lock, so the new client opened the `.lock` file. Closing that descriptor released the process's POSIX lock.
- **Fix:** A descriptor of a file that this JVM has locked without its guard is never closed. A shutdown hook of JDK classes keeps it reachable, because the refused deployment's static fields are collected with its class loader. Cost: one descriptor for each such refusal.
- **Test:** `DecisionLogTest.openBesideAnEarlierReleaseIsRefusedAndKeepsItsLock`.
