# In an imported transaction, a refused pool can commit a statement before its refusal

Status: fixed
Scripts: none

- **Found by:** a model, by reading; the test reproduces it.
- **Symptom:** A transaction that Narayana had imported was rollback-only, and then ran a statement through DBCP. The row committed, and xalog's branch rolled back.
- **Cause:** Narayana creates an imported transaction's object itself, so the client saw no enlistment, and checked the resources only at the commit.
- **Fix:** `GuardedImporter` replaces Narayana's importer, and its transactions make [the same checks](../java-accepted-resources.md) at each enlistment. The check at the commit stays, for an importer that the application obtained before it registered a node.
- **Options that lost:** Replacing the object at its first lookup, as for other transactions: the importer's caller already has the original.
- **Cost:** Two more private fields and a method of Narayana.
- **Test:** In `ResourceSafetyTest`, `refusedPoolCommitsNoStatementOfAnImportedTransaction`, which was the expected failure. `databaseBesideXalogInAnImportedTransactionIsRefused` and `DatabaseBranchTest.importedTransactionWithAnUnsupportedResourceRollsBack` expected the refusal at the commit. They now expect it at the enlistment, the first in four variants, and `caughtRefusalRollsAnImportedTransactionBack` has their assertion of a rollback.
