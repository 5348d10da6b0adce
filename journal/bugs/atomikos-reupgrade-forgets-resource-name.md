# A second upgrade ignores the resources that Atomikos used during a downgrade

Status: fixed
Scripts: java4/atomikos-reupgrade-forgets-resource-name

- **Found by:** a model tester.
- **Symptom:** a node was added under 0.2.0 after a downgrade. The next upgrade started without that node, and Atomikos deleted a decision that the node lacked.
- **Cause:** the 0.2.0 file of resource names was read only while the new file was absent, whereas the log is imported after every run of 0.2.0.
- **Fix:** `init()` checks both files while the 0.2.0 ID file exists. Another JVM that imports first renames that ID file, which has [its own fix](old-decision-logs-split-commits.md).
- **Test:** `LogImportTest.resourceThatWasAddedDuringADowngradeIsRequired`.
