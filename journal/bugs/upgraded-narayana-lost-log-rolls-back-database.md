# A new Narayana log claims the processes of a lost one

Status: fixed
Scripts: java2/upgraded-narayana-lost-log-rolls-back-database

- **Found by:** a model tester, in the new decision log.
- **Symptom:** the log was lost while PostgreSQL lacked a commit, and Narayana rolled that branch back. It took an earlier upgrade, the journal setting, or a repeated process ID.
- **Cause:** the new log imported the old store again, and an import stood for every process that started before it. An empty journal counted as an old store. A process's key omitted its start time.
- **Fix:** a marker file beside the log shows a repeated import, which then stands for no process. Nor does a journal without a decision or an ID file. The key includes the time, and is renewed when Narayana's counter wraps. A directory that is restored from before the upgrade [still looks like a first import](old-log-rolls-back-database-branch.md).
- **Test:** `CrashRecoveryTest.narayanaTellsALostLogsProcessFromALaterOneWithItsId` and the next two tests.
