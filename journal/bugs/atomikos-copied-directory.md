# An Atomikos JVM on a copied directory rolls back another JVM's decided branches

Status: fixed
Scripts: java/atomikos-copied-directory

- **Found by:** a model tester.
- **Symptom:** a JVM with its own name, started from a VM template, split the bookings of the JVM from which the template was made.
- **Cause:** the copied log ID replaced the check of the name.
- **Fix:** the log's file name contains the manager's name, a copy lists none of the later runs, and recovery checks the name too.
- **Test:** `LostDecisionTest.atomikosWithAnotherNameIgnoresTheLogInACopiedDirectory`.
