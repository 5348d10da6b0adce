# The Java client creates its decision log's directory with the umask's mode

Status: fixed
Scripts: access/java-log-directory-follows-umask

- **Found by:** a model tester, on real processes.
- **Symptom:** Under the umask 000, the log's new directory and its parents had the mode 777, so any user could delete or replace the only copy of the decisions.
- **Cause:** `PrivateFiles` covered only files. The Atomikos adapter also created that directory, and its list of resources, by itself.
- **Fix:** Both go through `PrivateFiles`, which requests 770 for directories.
- **Cost:** None. A directory that exists already keeps its mode.
- **Test:** `DecisionLogTest.otherUsersHaveNoAccessToNewDirectories`.
