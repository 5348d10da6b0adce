# A booking commits without its entities once Hibernate's factory is closed

Status: closed; another vendor's bug
Scripts: java20/vendor-checker

- **Found by:** a model tester, once in 28,509 bookings on real processes.
- **Symptom:** A booking persists an entity and writes to a node while the Spring context closes. It commits on the node, and PostgreSQL has no row.
- **Cause:** Hibernate skips the flush at commit without an error if its factory is closed. The tests reproduce that with Hibernate 6.6.53.
- **Fix:** Once Spring destroys an `EntityManagerFactory` bean, each transaction that has called `XalogNodes.getSession` rolls back. The check runs after Hibernate's synchronization. On real processes, a booking that committed after SIGTERM had closed the factory was split before the fix, and rolled back with it.
- **Cost:** Two synchronizations for each node of a transaction, in a context with such a bean. A booking without entities also rolls back after that point.
- **Option that lost, by reading:** Refusing every commit once the context destroys any bean. An executor that awaits its tasks does so during that phase, and those tasks would fail, as would a booking in a `@PreDestroy` method.
- **Left open by that fix:** The starter does not see a factory that the application closes itself, as the tester's does, or one of another context. By reading, a transaction that spans both the destruction and the recreation of a factory bean also passes. Without the starter there is no check.
- **Workaround:** Call `flush()` before the commit, or stop the workers before closing the factory.
- **Resolution:** The starter's check stays, and the manual lists the rest.
- **Test:** In `XalogAutoConfigurationTest`, `bookingRollsBackOnceItsEntityManagerFactoryIsDestroyed`, `jpaBookingCommitsAfterOtherBeansAreDestroyed` and `hibernateSkipsItsFlushOnceAPrivateFactoryIsClosed`.
