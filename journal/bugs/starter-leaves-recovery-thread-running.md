# With the application's own manager, the JVM does not exit after its Spring context closes

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** The application defines its own `JtaTransactionManager`, and the starter refuses its `DataSource`. The JVM keeps running. So it does after `SpringApplication.exit`.
- **Cause:** `XalogNodes` registers the clients, which starts Narayana's "Periodic Recovery" thread. That is no daemon, and the starter stops it only beside its own manager.
- **Attempt:** fd22be0c stopped the thread when the last context closed. That [made the close hang](context-close-hangs-removing-recovery-helper.md), and was undone.
- **Option that lost, by reading:** Stopping the thread after all other beans are destroyed. `XARecoveryModule.getRegisteredXARecoveryModule` keeps returning the terminated manager's module, so a second context in that JVM would register its database where no scan runs.
- **Workaround:** Call `System.exit` after the context has closed or failed to start, or send SIGTERM.
- **Resolution:** The starter registers the clients on a daemon thread, whose status the recovery thread inherits, and never stops the recovery. A thread of its own keeps the JVM alive while the context is open.
- **Test:** `XalogAutoConfigurationTest.jvmExitsAfterItsContextHasClosed`.
