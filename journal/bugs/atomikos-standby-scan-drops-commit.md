# A scan of a PostgreSQL standby deletes an Atomikos commit

Status: fixed
Scripts: java8/atomikos-standby-scan-drops-commit

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** PostgreSQL crashed after its vote and returned as a hot standby. After its promotion, recovery rolled back its half of a committed booking.
- **Cause:** A standby lists no prepared branch, and the [previous fix](atomikos-late-pool-splits-booking.md) took an empty listing for a delivery.
- **Fix:** Recovery deletes only a commit whose resources are all xalog nodes, which refuse to answer while they are not current. Any other record stays, and commits a branch whenever one appears. Requiring a successful `commit` of each branch would keep many of them anyway, because a branch that committed before a crash never gives one. Cost: about 100 bytes for ever for each such transaction that a crash or outage interrupts, and Atomikos's shutdown then always warns against deleting the log.
- **Test:** `CrashRecoveryTest.atomikosCommitsOutlastAnEmptyListing`.
