# No record is imported if Narayana's `localOSRoot` starts with a separator

Status: fixed
Scripts: java6/absolute-local-root-imports-no-record

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** The upgrade from 0.2.0 rolled back a branch of a logged commit.
- **Cause:** Narayana appends that setting to its directory, but `Path.resolve` drops the directory.
- **Fix:** The import appends it too.
- **Test:** `LogImportTest.storeWhoseLocalRootStartsWithASeparatorIsImported`.
