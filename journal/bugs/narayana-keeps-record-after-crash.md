# Narayana keeps a finished transaction's record after a crash, and warns in each scan

Status: open
Rank: 4
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Narayana keeps a finished transaction's record for ever, with a warning in each scan, if the JVM died just after a database's branch committed. [journal/bugs/k66-narayana-keeps-finished-record.md](../../journal/bugs/k66-narayana-keeps-finished-record.md).

Observed. That entry proves that no fix is safe. The expected failure is `CrashRecoveryTest.knownBugNarayanaKeepsTheRecordOfACommitThatNoDatabaseLists`.
