# A router without targets disables the checks of its factory

Status: fixed
Scripts: starter/empty-router-disables-jpa-guards

- **Found by:** a model tester, on real processes, while checking [the fix for open-in-view](open-in-view-splits-booking.md).
- **Symptom:** A listed router got its tenants after the startup. All of 10 bookings under open-in-view returned success, and none reached PostgreSQL.
- **Cause:** A factory was skipped for ever if all targets of its router were listed at startup, which is true of no targets.
- **Fix:** A router never skips its factory, since it can get a transactional target at any time. Only listing the factory does. The tester's lead that a later Agroal target with a trusted driver is refused was right too: such a pool now counts as enlisting.
- **Option that lost:** Evaluating the targets in each transaction would still omit the `RESOURCE_LOCAL` check.
- **Test:** In `DatabaseSafetyTest`, `bookingFlushesItsEntityThroughARouterThatStartedEmpty`.
