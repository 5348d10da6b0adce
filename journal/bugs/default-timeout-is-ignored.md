# The starter's manager ignores spring.transaction.default-timeout

Status: fixed
Scripts: spring/default-timeout-is-ignored

- **Found by:** a model tester, on real processes.
- **Symptom:** A booking of 3 s committed under a default timeout of 1 s.
- **Cause:** Each auto-configuration has to apply Spring Boot's customizers to its manager, and the starter's did not.
- **Fix:** It applies them, and binds the two properties itself, because Spring Boot 4 has the customizers only in an optional module.
- **Test:** `DatabaseSafetyTest.managerHasSpringsSettingsAndListeners`.
