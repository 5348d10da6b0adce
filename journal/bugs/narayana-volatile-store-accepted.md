# Object stores that lose decisions or never roll back pass the startup check

Status: fixed
Scripts: jta/narayana-volatile-store-accepted, jta/narayana-slot-store-never-rolls-back, jta/known-k17-equal-names, clients1/narayana-jdbc-drop-table-accepted (K17)

- **Found by:** a model tester.
- **Symptom:** stores in memory lost decisions, the slot store left undecided branches locked, and two JDBC stores under one name rolled back each other's branches.
- **Cause:** the check refused only the stores that were known to be bad, and some had no log ID.
- **Fix:** only the [decision log](../java-decision-log.md) is accepted. It replaces the default store and the journal by itself; users of another store have an upgrade step that imports it. Cost: the log cannot be kept in a database.
- **Test:** `DefaultSettingsTest.unsafeSettingIsRefused`; `LogImportTest.otherObjectStoreIsImported`.
