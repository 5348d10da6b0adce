# In an imported transaction, a refused pool can commit a statement before its refusal

Status: open
Rank: 2
Scripts: none

- **Found by:** a model, by reading; the test reproduces it.
- **Symptom:** A transaction that Narayana has imported is rollback-only, and then runs a statement through DBCP. The row commits, and xalog's branch rolls back.
- **Cause:** Narayana creates an imported transaction's object itself, so the client sees neither its enlistments nor its timeout, and can check its resources only at the commit.
- **Tried:** That check now [refuses all JDBC beside xalog](../java-accepted-resources.md), so such an application never commits a booking. Left to try: a subclass of Narayana's importer that returns guarded transactions.
- **Workaround:** Use no JDBC in an imported transaction.
- **Test:** The expected failure `ResourceSafetyTest.knownBugRefusedPoolCommitsAStatementOfAnImportedTransaction`.
