# Under Atomikos, a restarted JVM delivers its logged commits to PostgreSQL after 10 s, not "at once"

Status: fixed
Scripts: spring/atomikos-replays-database-commits-late

- **Found by:** a model tester, on real processes.
- **Symptom:** A JVM was killed between xalog's commit and PostgreSQL's. After its restart, those bookings stayed half applied, with their row locks, for 10 s.
- **Cause:** Only xalog's nodes had a scan at the start. Other resources waited for `recovery_delay`.
- **Fix:** If the log has commits, `CommitReplay` scans each other registered resource once, on a thread of its own. That scan rolls nothing back and deletes no record.
- **Options that lost:** Atomikos's own scan skips all resources after the first that fails, and would block `init()`.
- **Test:** `ResourceSafetyTest.atomikosDeliversLoggedCommitsBeforeItsFirstScan`.
