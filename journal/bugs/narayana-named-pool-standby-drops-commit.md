# With a wrapping plugin, Narayana deletes a commit whose branch a standby does not list

Status: fixed
Scripts: java9/narayana-named-pool-standby-drops-commit

- **Found by:** a model tester.
- **Symptom:** PostgreSQL crashes after its vote, returns as a hot standby and is promoted. Acknowledged bookings are rolled back there.
- **Cause:** an `XAResourceRecordWrappingPlugin` saves the pool's JNDI name in the record. Narayana assumes that the branch has committed once a resource of that name lists nothing, and deletes the record. The branch is then an orphan.
- **Fix:** registration refuses the plugin, like [`xaAssumeRecoveryComplete`](k17-assume-recovery-complete.md). Application servers that set one cannot use the client until it is removed. Records written with the plugin keep their names, so let those transactions finish before the upgrade.
- **Test:** `DefaultSettingsTest.unsafeSettingIsRefused`.
