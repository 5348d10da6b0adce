# Under Atomikos, another manager's log claims the transactions of a lost log

Status: open
Scripts: java9/atomikos-other-managers-tmlog-claims-branches

- **Found by:** a model tester, on real processes.
- **Symptom:** A JVM of 0.2.0 dies with a commit that PostgreSQL lacks, and its log is lost or left behind. Its first start with the new client is in a directory with another JVM's `tmlog`. Recovery rolls back PostgreSQL's branch, which splits the transaction.
- **Cause:** `AtomikosLog.readPreviousLog` claims all of Atomikos's own transaction IDs if any `tmlog` exists. Those files do not name their manager.
- **Fix:** None was tried, for lack of time. Left to try: require evidence that the files are this manager's, as `isOwnStore` does for Narayana.
- **Test:** `LogImportTest.knownBugLogOfAnotherAtomikosClaimsTheBranchesOfALostLog`.
