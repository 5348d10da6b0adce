# With a RESOURCE_LOCAL factory, each booking commits on xalog and reports a failure

Status: fixed
Scripts: spring/resource-local-factory-splits-booking

- **Found by:** a model tester, on real processes.
- **Symptom:** With a factory from `EntityManagerFactoryBuilder`, all of 10 bookings threw, were committed on xalog, and lost their entity.
- **Cause:** Spring flushes such an `EntityManager` after the JTA commit. The starter checked only data sources.
- **Fix:** At startup, an `EntityManager` of each factory bean must join a trial transaction, unless the factory or its source is listed. If the factory creates none, as one for several tenants, the unit's declared type decides; no test covers that case.
- **Cost:** The startup waits for a lazy or background factory.
- **Test:** `DatabaseSafetyTest.resourceLocalFactoryStopsTheStartup`.
