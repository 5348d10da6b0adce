# pgjdbc 42.7.11 fails recovery's commits with `autoCommit=false`

Status: open
Rank: 3
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** On a recovery connection that the application registers itself, [the scan opens a transaction](narayana-auto-commit-off-blocks-recovery.md), and the commit then fails. The branches keep their locks while scans repeat it.
- **Fixed so far:** With `AgroalIntegration`, where it was observed, each recovery call has its own connection. `ResourceSafetyTest.firstRecoveryScanCommitsWithoutAutoCommit` also passed in one run with pgjdbc 42.7.11.
- **Left to try:** Ending the scan's transaction on the application's connection. Narayana calls that resource directly.
- **Workaround:** Enable `autoCommit` there, or use 42.7.15.
- **Test:** None for the rest, because the project builds with 42.7.15.
