# No record is imported if Narayana's `localOSRoot` starts with a separator

Status: fixed
Scripts: java6/absolute-local-root-imports-no-record

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** The upgrade from 0.2.0 rolled back a branch of a logged commit.
- **Cause:** Narayana appends that setting to its directory, but `Path.resolve` drops the directory.
- **Fix:** The import appends it too. A model's review of that fix found that an empty setting, for which Narayana uses `defaultStore`, was imported from the wrong directory as well. An ID file alone [no longer claims any process](import-omits-damaged-record.md), so a wrong directory would now leave branches in doubt.
- **Test:** `LogImportTest.storeWithAnUnusualLocalRootIsImported`.
