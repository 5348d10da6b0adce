# A booking commits without its entities once Hibernate's factory is closed

Status: fixed
Scripts: java20/vendor-checker

- **Found by:** a model tester, once in 28,509 bookings on real processes.
- **Symptom:** A booking persists an entity and writes to a node while the Spring context closes. It commits on the node, and PostgreSQL has no row.
- **Cause:** Hibernate skips the flush at commit without an error if its factory is closed. The tests reproduce that with Hibernate 6.6.53.
- **Fix:** Once Spring destroys an `EntityManagerFactory` bean, each transaction that has called `XalogNodes.getSession` rolls back. The check runs after Hibernate's synchronization. On real processes, a booking that committed after SIGTERM had closed the factory was split before the fix, and rolled back with it.
- **Cost:** Two synchronizations for each node of a transaction, in a context with such a bean. A booking without entities also rolls back after that point.
- **Option that lost, by reading:** Refusing every commit once the context destroys any bean. An executor that awaits its tasks does so during that phase, and those tasks would fail, as would a booking in a `@PreDestroy` method.
- **Left open by that fix:** The starter does not see a factory that the application closes itself, as the tester's does, or one of another context. By reading, a transaction that spans both the destruction and the recreation of a factory bean also passes. Without the starter there is no check.
- **Fix of the rest:** Hibernate loads `HibernateIntegrator` as a service, so the client knows every factory. Under both managers, with or without the starter, a transaction with a xalog branch rolls back if one has closed since it began. The check polls `isClosed`, which is Hibernate's own condition; an observer's events come before and after that change, and the later one is skipped if the close fails. Cost: a close also rolls back the running bookings that do not use that factory.
- **Test:** In `XalogAutoConfigurationTest`, `bookingRollsBackOnceItsEntityManagerFactoryIsDestroyed`, `jpaBookingCommitsAfterOtherBeansAreDestroyed` and `bookingRollsBackOnceAPrivateFactoryIsClosed`, which replaces a test that asserted the split. For both managers, `ResourceSafetyTest.transactionRollsBackIfAFactoryOfHibernateClosesDuringIt`.
