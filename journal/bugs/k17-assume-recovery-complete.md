# xaAssumeRecoveryComplete loses a database's half of a booking

Status: fixed
Scripts: jta/known-k17-assume-recovery-complete (K17)

- **Found by:** a model tester.
- **Symptom:** a scan while PostgreSQL was down deleted the record, and a later one rolled the branch back.
- **Cause:** the setting takes an unreachable resource for a finished one, and was not checked.
- **Fix:** registration refuses it.
- **Test:** `DefaultSettingsTest.unsafeSettingIsRefused`.
