# Another manager's old log makes a new log claim the transactions of a lost one

Status: fixed
Scripts: java8/other-managers-old-log-claims-lost-log

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** A JVM lost its log, and restarted in a directory with another JVM's files from 0.2.0. It rolled back PostgreSQL's half of a committed booking.
- **Cause:** The marker of an import belongs to one name, but the evidence that the old log was used did not.
- **Fix:** Narayana's import claims earlier processes only with this manager's ID file, or if the directory shows no other manager. Atomikos's claims [no transaction of this release](atomikos-fast-clock-claims-later-runs.md). A log that was lost under 0.2.0 [was covered later](old-decision-logs-split-commits.md).
- **Test:** `CrashRecoveryTest.oldStoreOfAnotherManagerDoesNotReplaceALostLog` and `firstImportOfAtomikosOwnLogDoesNotReplaceALostLog`.
