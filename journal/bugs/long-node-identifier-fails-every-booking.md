# A node identifier of 37 to 64 bytes passes the startup, and every booking fails

Status: fixed
Scripts: spring/long-node-identifier-fails-every-booking

- **Found by:** a model tester, on real processes.
- **Symptom:** Each enlistment failed with `XAER_INVAL`, which did not name the setting.
- **Cause:** Narayana appends the identifier to a Uid of 28 bytes, and a global transaction ID has at most 64.
- **Fix:** Registration refuses more than 36 bytes.
- **Test:** `DefaultSettingsTest.nodeIdentifierMustFitInAnXid`.
