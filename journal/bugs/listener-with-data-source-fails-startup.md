# A transaction listener that needs the DataSource fails the startup

Status: fixed
Scripts: starter/listener-with-data-source-fails-startup

- **Found by:** a model tester, on real processes, while checking [the fix for open-in-view](open-in-view-splits-booking.md).
- **Symptom:** Spring reported a cycle of beans. A regression.
- **Cause:** The manager's factory method created the listeners, and the documented pool depends on the manager.
- **Fix:** The customizers, which add the listeners, run once all singletons exist.
- **Cost:** A transaction in a bean's initializer has no listeners, as on 0.3.0.
- **Test:** In `DatabaseSafetyTest`, `listenerMayDependOnTheDataSource`.
