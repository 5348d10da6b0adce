# A booking loses its Hibernate entities if the context closes without an event

Status: fixed
Scripts: java21/factory-check-misses-context-close

- **Found by:** a model tester, on real processes, in 6 of 8 failed starts.
- **Symptom:** Workers book while a late startup step fails, or while a listener of `ContextClosedEvent` throws. A booking commits on the node, and PostgreSQL has no row.
- **Cause:** The [check of the factory](closed-hibernate-factory-splits-booking.md) ignored its destruction until it had received that event.
- **Fix:** Every destruction of an `EntityManagerFactory` bean counts, until Spring creates a bean of that name again.
- **Cost:** If a running application destroys such a bean and does not recreate it, each transaction that calls `getSession` rolls back until a restart.
- **Test:** `XalogAutoConfigurationTest.bookingRollsBackOnceItsEntityManagerFactoryIsDestroyed`, which no longer publishes the event.
