# With the application's own manager, the JVM does not exit after its Spring context closes

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** The application defines its own `JtaTransactionManager`, and the starter refuses its `DataSource`. The JVM keeps running. So it does after `SpringApplication.exit`.
- **Cause:** `XalogNodes` registers the clients, which starts Narayana's "Periodic Recovery" thread. That is no daemon, and the starter stopped it only beside its own manager.
- **Fix:** The last context that closes stops the thread, unless the application has its own manager and started the thread before `XalogNodes` was created.
- **Cost:** That close waits for a running recovery pass, the application's databases included.
- **Test:** `XalogAutoConfigurationTest.jvmWithItsOwnManagerExitsAfterTheContextCloses`.
