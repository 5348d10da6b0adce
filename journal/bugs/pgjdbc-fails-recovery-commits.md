# pgjdbc 42.7.11 fails recovery's commits with `autoCommit=false`

Status: open
Rank: 3
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

pgjdbc 42.7.11 fails recovery's commits with `autoCommit=false`, so database branches keep their locks while scans repeat them. [journal/bugs/narayana-auto-commit-off-blocks-recovery.md](../../journal/bugs/narayana-auto-commit-off-blocks-recovery.md).

Observed. No test. Workaround: 42.7.15.
