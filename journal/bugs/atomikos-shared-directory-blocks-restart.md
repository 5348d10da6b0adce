# An Atomikos JVM cannot restart after another in its directory has registered a further node

Status: fixed
Scripts: java2/atomikos-shared-directory-blocks-restart

- **Found by:** a model tester, in the new decision log.
- **Symptom:** `init()` demanded the other JVM's node, and the branches stayed in doubt.
- **Cause:** the list of resource names was named after `log_base_name`, which the new log lets JVMs share.
- **Fix:** each manager's name has its own list. A first start still checks the list of release 0.2. That release's ID file had the same fault, so an import now keeps it under another name for the JVM that owns it.
- **Test:** `LostDecisionTest.atomikosRestartsAfterAJvmWithMoreNodesHasSharedItsDirectory`, `LogImportTest.logIdIsImportedAfterAJvmWithAnotherNameHasStartedInTheDirectory`.
