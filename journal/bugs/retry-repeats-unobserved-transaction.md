# Retried Java work can repeat a transaction that the client cannot observe

Status: open
Scripts: none

- **Found by:** a model, while it fixed [other repeated commits](retry-repeats-postgres-commit.md).
- **Symptom:** the work commits a separate transaction on another thread, or one without a xalog branch under an unregistered manager, and then fails retryably. That transaction commits again. The manual forbids both.
- **Cause:** `Retries` observes its own thread, and only through branches and registered managers.
- **Fix:** none. An inheritable thread-local variable misses a pool's threads, and ties those that the work happens to create to it for ever. Refusing a retry after any commit in the JVM would end all retries under load. An unregistered manager makes no call to the client.
- **Test:** `RetriesTest.knownBugWorkIsRepeatedAfterASeparateTransactionOnAnotherThread`.
