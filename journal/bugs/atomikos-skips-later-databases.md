# Under Atomikos, a database that is down stops the periodic recovery of another

Status: fixed
Rank: 3
Scripts: none

- **Found by:** a model tester, by reading. It then repeated on real processes.
- **Symptom:** A logged commit stayed prepared in a healthy database, with its locks, for all 120 s of the test, with a scan every 0.5 s.
- **Cause:** Atomikos's scan skips every resource after the first that fails. The client completed that scan only if a xalog node had failed.
- **Fix:** The log's call at the end of each scan recovers the resources that the scan has not reached. That replaces the special case in `AtomikosResource`.
- **Cost:** A database that refuses logins gets two attempts in each scan. The resources still take turns, so a login that waits delays the others until the driver's timeout.
- **Test:** `ResourceSafetyTest.atomikosRecoversADatabaseAfterAnUnavailableOne`, which failed without the fix.
