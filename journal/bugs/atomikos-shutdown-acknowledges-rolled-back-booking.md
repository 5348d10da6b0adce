# During Atomikos's shutdown, commit() returns normally for a booking that has rolled back

Status: fixed
Scripts: clients19/atomikos-shutdown-acknowledges-rolled-back-booking

- **Found by:** a model tester, on real processes.
- **Symptom:** The application passes `throw_on_heuristic=true` to `UserTransactionServiceImp`. A commit fails during an orderly shutdown, because a node has died or PostgreSQL refuses the prepare. The caller gets no exception, and nothing is stored.
- **Cause:** A failed commit reads that setting under the lock that the shutdown holds. The shutdown discards the application's settings, so the commit reads the default and drops its exception.
- **Fix:** Once the startup check has passed, the client sets the system property of the same name, which every new set of settings includes. Both cases of the script now get `HeuristicMixedException`.
- **Cost:** The setting applies to every later run of Atomikos in that JVM.
- **Test:** `AtomikosShutdownTest.failedCommitThatOutlastsTheShutdownThrows`.
