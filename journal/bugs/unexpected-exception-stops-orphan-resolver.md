# An unexpected exception stops the Java client's orphan resolver until the JVM restarts

Status: fixed
Scripts: none

- **Found by:** a model, by reading. The test injects the exception; no trigger is known on real processes.
- **Symptom:** After one exception from the manager, such as from one of Narayana's orphan filters, the node's orphans stay in doubt and keep their locks.
- **Cause:** `NodeApi.retryInBackground` caught only `XalogException`. The thread ended while the resolver was marked as running, so no later scan started it again. The sender of pending decisions uses the same loop.
- **Fix:** The loop retries after every `RuntimeException`, and logs the first unexpected one as a warning. An `Error` still ends the thread.
- **Test:** `OrphanResolverTest.exceptionFromTheManagerDoesNotStopTheResolver`.
