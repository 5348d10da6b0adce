# Another Atomikos application in the log directory keeps a JVM from restarting

Status: fixed
Scripts: java10/atomikos-other-jvm-blocks-restart

- **Found by:** a model tester, on real processes. It is a regression of [the repeated import](atomikos-second-upgrade-rolls-back-commit.md).
- **Symptom:** An Atomikos application without xalog, and with another name, uses the same `log_base_dir` and `log_base_name`, and logs a commit. While it runs, every restart of the JVM with xalog fails with "in use already", and its branches stay in doubt. Nothing is lost.
- **Cause:** Each start compares the digest of `tmlog*.log`, which is now the other application's, and the import then needs that log's lock.
- **Fix:** The decision log remembers each imported decision. A start reads the old files without their lock, and imports again only if they have a decision with this manager's name that it does not remember. A digest of this manager's records lost, because the other application's checkpoint changes that too.
- **Test:** `LogImportTest.runningAtomikosWithAnotherNameDoesNotPreventARestart`.
