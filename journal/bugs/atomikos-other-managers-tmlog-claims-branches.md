# Under Atomikos, another manager's log claims the transactions of a lost log

Status: fixed
Scripts: java9/atomikos-other-managers-tmlog-claims-branches

- **Found by:** a model tester, on real processes.
- **Symptom:** A JVM of 0.2.0 dies with a commit that PostgreSQL lacks, and its log is lost or left behind. Its first start with the new client is in a directory with another JVM's `tmlog`. Recovery rolls back PostgreSQL's branch, which splits the transaction.
- **Cause:** `AtomikosLog.readPreviousLog` claims all of Atomikos's own transaction IDs if any `tmlog` exists. Those files do not name their manager.
- **Fix:** The claim needs a record with this manager's name, finished or not, and ends when the last such record expired. So an old copy of the manager's own log claims only what began within one transaction timeout of the copy. Cost: an operator decides an orphan of the old release if its log was empty, or idle for longer than a timeout. Ending the claim at the last logged ID would be exact, but lost: most crashes under load leave orphans that began after it.
- **Test:** `LogImportTest.logOfAnotherAtomikosClaimsNoBranchOfALostLog` and `oldCopyOfAtomikosLogClaimsNoTransactionThatBeganAfterItsLastExpiry`.
