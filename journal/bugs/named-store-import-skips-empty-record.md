# The import of a named Narayana store skips an empty commit record

Status: fixed
Scripts: java4/named-store-import-skips-empty-record

- **Found by:** a model tester.
- **Symptom:** 0.2.0 was killed while `HashedStore` or `ShadowingStore` rewrote a record. After the upgrade, the branch that lacked the commit was rolled back.
- **Cause:** only the default store was read from its files. The others were read through `allObjUids`, which omits empty files.
- **Fix:** every subclass of `ShadowingStore` is read from its files, so the branch stays in doubt. Stores with other formats (`LogStore`, slots, JDBC, the journal) are still read through Narayana.
- **Test:** `LogImportTest.emptyRecordOfANamedStoreLeavesTheBranchInDoubt`.
