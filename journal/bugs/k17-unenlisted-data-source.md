# A DataSource beside the application's own manager commits a rolled-back booking

Status: fixed
Scripts: jta/known-k17-unenlisted-data-source (K17)

- **Found by:** a model tester.
- **Symptom:** a plain `DataSource` kept its row after the booking's rollback.
- **Cause:** the starter checked for one only when it supplied the manager itself.
- **Fix:** at startup the starter opens a connection of each `DataSource` bean in a transaction, and fails unless a resource enlists. A property that only confirms enlistment lost, because it proves nothing. Cost: the database has to be reachable at startup, and a bean outside transactions has to be listed in `xalog.non-transactional-data-sources`.
- **Test:** `XalogAutoConfigurationTest.dataSourceBesideTheApplicationsOwnManagerMustEnlist`.
