# With asyncPrepare, a booking commits although one node never voted

Status: fixed
Scripts: jta/known-k18-async-prepare-splits-booking (K18)

- **Found by:** a model tester.
- **Symptom:** a read-only vote of the last resource hid another's refusal, and Narayana committed the rest.
- **Cause:** `BasicAction.async_prepare` drops the refusal, and the manual only advised against the setting.
- **Fix:** registration refuses it, and every other switch of the commit protocol that is not at its tested value.
- **Test:** `DefaultSettingsTest.asyncPrepareIsRefused` and `unsafeSettingIsRefused`.
