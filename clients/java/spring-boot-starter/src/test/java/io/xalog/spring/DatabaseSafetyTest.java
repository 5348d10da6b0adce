package io.xalog.spring;

import static io.xalog.spring.BookingApplication.NO_HOOK;
import static io.xalog.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.XalogSession;
import io.xalog.spring.JpaConfigurations.BookingRow;
import io.xalog.spring.JpaConfigurations.Shipment;
import io.xalog.spring.JpaConfigurations.SpringFactory;
import io.xalog.spring.XalogAutoConfigurationTest.ManagedPool;
import io.xalog.testing.HookResource;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import jakarta.transaction.RollbackException;
import jakarta.transaction.Status;
import jakarta.transaction.Synchronization;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import javax.transaction.xa.XAException;
import javax.transaction.xa.Xid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.opentest4j.AssertionFailedError;
import org.springframework.context.annotation.Bean;
import org.springframework.core.env.Environment;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.core.namedparam.NamedParameterJdbcTemplate;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.jdbc.datasource.LazyConnectionDataSourceProxy;
import org.springframework.jdbc.datasource.TransactionAwareDataSourceProxy;
import org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource;
import org.springframework.orm.jpa.EntityManagerFactoryUtils;
import org.springframework.orm.jpa.LocalContainerEntityManagerFactoryBean;
import org.springframework.transaction.HeuristicCompletionException;
import org.springframework.transaction.TransactionExecution;
import org.springframework.transaction.TransactionExecutionListener;
import org.springframework.transaction.TransactionStatus;
import org.springframework.transaction.UnexpectedRollbackException;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;

/** Spring's ordinary ways to reach a database either join a booking or are refused. */
class DatabaseSafetyTest extends DatabaseFixture {
    private static final String SKIP_PROPERTY = "xalog.non-transactional-data-sources";

    static class TemplateBean {
        @Bean("orders")
        JdbcTemplate createTemplate(Environment environment) {
            return new JdbcTemplate(new DriverManagerDataSource(environment.getProperty("url")));
        }
    }

    static class NamedTemplateBean {
        @Bean("orders")
        NamedParameterJdbcTemplate createTemplate(Environment environment) {
            return new NamedParameterJdbcTemplate(new TemplateBean().createTemplate(environment));
        }
    }

    static class ClientBean {
        @Bean("orders")
        JdbcClient createClient(Environment environment) {
            return JdbcClient.create(new TemplateBean().createTemplate(environment));
        }
    }

    static class FactoryWithOwnSource {
        @Bean("orders")
        LocalContainerEntityManagerFactoryBean createFactoryBean(Environment environment) {
            return new SpringFactory().createFactoryBean(new DriverManagerDataSource(environment.getProperty("url")));
        }
    }

    static class ResourceLocalFactory extends ManagedPool {
        @Bean("orders")
        LocalContainerEntityManagerFactoryBean createFactoryBean(DataSource source) {
            LocalContainerEntityManagerFactoryBean bean = new SpringFactory().createFactoryBean(null);
            bean.setDataSource(source);
            return bean;
        }
    }

    static class TenantRouter extends AbstractRoutingDataSource {
        @Override
        protected Object determineCurrentLookupKey() {
            return "tenant";
        }
    }

    static class Tenants {
        @Bean("database")
        TenantRouter createRouter(Environment environment, XalogNodes nodes) throws SQLException {
            TenantRouter router = new TenantRouter();
            router.setTargetDataSources(Map.of());
            router.setDefaultTargetDataSource(new ManagedPool().createDataSource(environment, nodes));
            return router;
        }
    }

    static class EntityBookings {
        @RetryTransaction
        @Transactional
        public void bookRow(BookingRow row, XalogNodes nodes, Callable<?> hook) throws Exception {
            row.markBooked();
            nodes.getSession("inventory").getForUpdate(new byte[1]);
            nodes.getSession("inventory").put(new byte[1], new byte[1]);
            hook.call();
        }
    }

    static class ListenerBean implements TransactionExecutionListener {
    }

    static class DatabaseListener implements TransactionExecutionListener {
        private final JdbcTemplate template;

        DatabaseListener(DataSource source) {
            template = new JdbcTemplate(source);
        }

        @Override
        public void afterBegin(TransactionExecution transaction, Throwable beginFailure) {
            template.update(INSERT_SQL);
        }
    }

    static class RouterFactory {
        @Bean
        LocalContainerEntityManagerFactoryBean createFactoryBean(DataSource source) {
            LocalContainerEntityManagerFactoryBean bean = new SpringFactory().createFactoryBean(source);
            bean.setJpaPropertyMap(Map.of("hibernate.dialect", "org.hibernate.dialect.PostgreSQLDialect",
                    "hibernate.boot.allow_jdbc_metadata_access", "false"));
            return bean;
        }
    }

    static class EmptyRouter {
        @Bean("database")
        TenantRouter createRouter() {
            TenantRouter router = new TenantRouter();
            router.setTargetDataSources(Map.of());
            return router;
        }
    }

    @Test
    void bookingFlushesAnEntityThatTheRequestHasLoaded() throws Throwable {
        try (var other = startContext(Map.of(), ManagedPool.class, SpringFactory.class)) {
            runRequest(other, manager -> bookSlot(other, manager.find(BookingRow.class, "booking")::markBooked));
        }
        assertOutcome(1, "booked");
    }

    @Test
    void innerBookingDoesNotFlushTheEntitiesOfTheOuterTransaction() throws Throwable {
        try (var other = startContext(Map.of(), ManagedPool.class, SpringFactory.class)) {
            runRequest(other, manager -> {
                BookingRow row = manager.find(BookingRow.class, "booking");
                JtaTransactionManager transactions = other.getBean(JtaTransactionManager.class);
                var outer = transactions.getTransaction(null);
                row.markBooked();
                bookSlot(other, NO_HOOK);
                transactions.rollback(outer);
            });
        }
        assertOutcome(1, "new");
    }

    private void runJpaRequest(ThrowingConsumer<Request> controller) throws Throwable {
        try (var other = startContext(Map.of(), ManagedPool.class, SpringFactory.class)) {
            runRequest(other, manager -> controller.accept(new Request(other, manager)));
        }
    }

    @Test
    void innerBookingMayLoadItsOwnCopyOfASuspendedEntity() throws Throwable {
        runJpaRequest(request -> {
            Shipment shipment = request.manager().find(Shipment.class, 1);
            request.findRow();
            request.createTemplate().executeWithoutResult(status -> bookSlot(request, () -> {
                assertEquals(1, shipment.labels.size());
                request.findRow().markBooked();
            }));
        });
        assertOutcome(1, "booked");
    }

    @Test
    void timeoutDoesNotFailTheNextTransactionOfTheRequest() throws Throwable {
        runJpaRequest(request -> {
            JtaTransactionManager manager = request.context().getBean(JtaTransactionManager.class);
            TransactionTemplate template = request.createTemplate();
            template.setTimeout(1);
            CountDownLatch completion = new CountDownLatch(1);
            TransactionStatus transaction = manager.getTransaction(template);
            manager.getTransactionManager().getTransaction().registerSynchronization(new Synchronization() {
                @Override
                public void beforeCompletion() {
                }

                @Override
                public void afterCompletion(int status) {
                    completion.countDown();
                }
            });
            assertTrue(completion.await(1, TimeUnit.MINUTES));
            assertThrows(UnexpectedRollbackException.class, () -> manager.commit(transaction));
            bookSlot(request, () -> request.findRow().markBooked());
        });
        assertOutcome(1, "booked");
    }

    @Test
    void bookingFlushesItsEntityThroughARouterThatStartedEmpty() throws Throwable {
        try (var other = startContext(Map.of(SKIP_PROPERTY, "database"), EmptyRouter.class, RouterFactory.class)) {
            TenantRouter router = other.getBean(TenantRouter.class);
            router.setTargetDataSources(Map.of("tenant",
                    new ManagedPool().createDataSource(other.getEnvironment(), other.getBean(XalogNodes.class))));
            router.initialize();
            runRequest(other, manager -> bookSlot(other, manager.find(BookingRow.class, "booking")::markBooked));
            assertOutcome(1, "booked");
            assertTrue(new SourceVerdicts().allowsOtherConnections(router), "the pool may have a trusted driver");
        }
    }

    @Test
    void listenerMayDependOnTheDataSource() throws Exception {
        try (var other = startContext(Map.of(), ManagedPool.class, DatabaseListener.class)) {
            bookSlot(other, NO_HOOK);
        }
        assertOutcome(1, "new");
    }

    @Test
    void unknownOutcomeIsNotReportedAsARollback() throws Exception {
        try (var other = startContext(Map.of("spring.transaction.rollback-on-commit-failure", "true"))) {
            JtaTransactionManager manager = other.getBean(JtaTransactionManager.class);
            AtomicInteger completionStatus = new AtomicInteger(-1);
            TransactionStatus transaction = manager.getTransaction(null);
            TransactionSynchronizationManager.registerSynchronization(new TransactionSynchronization() {
                @Override
                public void afterCompletion(int status) {
                    completionStatus.set(status);
                }
            });
            manager.getTransactionManager().getTransaction().enlistResource(new HookResource(null, null) {
                @Override
                public void commit(Xid xid, boolean isOnePhase) throws XAException {
                    throw new XAException(XAException.XA_HEURHAZ);
                }
            });
            assertThrows(HeuristicCompletionException.class, () -> manager.commit(transaction));
            assertEquals(TransactionSynchronization.STATUS_UNKNOWN, completionStatus.get());
        }
    }

    @Test
    void bookingWithAnEntityAsItsArgumentIsNotRetried() {
        try (var other = startContext(Map.of(), EntityBookings.class)) {
            AtomicInteger attemptCount = new AtomicInteger();
            assertThrows(UnexpectedRollbackException.class, () -> other.getBean(EntityBookings.class).bookRow(
                    new BookingRow(), other.getBean(XalogNodes.class), () -> {
                        if (attemptCount.incrementAndGet() == 1) {
                            servers.get(0).restart();
                        }
                        return null;
                    }));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readOnlyTransactionWithJpaCommitsOnlyWithoutAWrite(boolean writes) throws Throwable {
        try (var other = startContext(Map.of(), ManagedPool.class, SpringFactory.class)) {
            TransactionTemplate template = new TransactionTemplate(other.getBean(JtaTransactionManager.class));
            template.setReadOnly(true);
            Executable transaction = () -> template.executeWithoutResult(status -> {
                EntityManager manager = EntityManagerFactoryUtils.getTransactionalEntityManager(
                        other.getBean(EntityManagerFactory.class));
                XalogSession session = other.getBean(XalogNodes.class).getSession("inventory");
                session.getForUpdate(sailing.getBytes(UTF_8));
                if (writes) {
                    manager.persist(new BookingRow());
                    session.increment(sailing.getBytes(UTF_8), -1);
                }
            });
            if (writes) {
                assertRefused("readOnly = true has written to xalog", transaction);
            } else {
                transaction.execute();
            }
        }
        assertOutcome(0);
    }

    @Test
    void resourceLocalFactoryStopsTheStartup() {
        assertRefused("the EntityManagerFactory orders does not join JTA transactions",
                () -> startContext(Map.of(), ResourceLocalFactory.class).close());
        startContext(Map.of(SKIP_PROPERTY, "orders"), ResourceLocalFactory.class).close();
        startContext(Map.of(SKIP_PROPERTY, "database"), ResourceLocalFactory.class).close();
    }

    @Test
    void readOnlyPoolStopsTheStartup() {
        assertRefused("the DataSource database: xalog does not support a read-only PostgreSQL connection",
                () -> startContext(Map.of("url", postgres.getJdbcUrl() + "&readOnly=true"), ManagedPool.class).close());
    }

    @ParameterizedTest
    @ValueSource(classes = {TemplateBean.class, NamedTemplateBean.class, ClientBean.class, FactoryWithOwnSource.class})
    void plainSourceInsideABeanStopsTheStartup(Class<?> beanClass) {
        assertRefused("the DataSource orders would commit outside", () -> startContext(Map.of(), beanClass).close());
        startContext(Map.of(SKIP_PROPERTY, "orders"), beanClass).close();
    }

    @Test
    void bookingMayUseAListedSource() throws Exception {
        try (var other = startContext(Map.of(SKIP_PROPERTY, "orders"), TemplateBean.class)) {
            bookSlot(other, () -> other.getBean(JdbcTemplate.class).update(INSERT_SQL));
        }
        assertOutcome(1, "new");
    }

    @Test
    void bookingMayUseThePoolBehindProxies() throws Exception {
        try (var other = startContext(Map.of(), Tenants.class)) {
            DataSource router = other.getBean(DataSource.class);
            bookSlot(other, () -> new JdbcTemplate(new TransactionAwareDataSourceProxy(router)).update(INSERT_SQL)
                    + new JdbcTemplate(new LazyConnectionDataSourceProxy(router)).update(INSERT_SQL));
        }
        assertOutcome(1, "new", "new");
    }

    @Test
    void plainTargetThatARouterGetsLaterIsRefusedBeforeItsFirstStatement() throws Exception {
        try (var other = startContext(Map.of(), Tenants.class)) {
            TenantRouter router = other.getBean(TenantRouter.class);
            Callable<?> insert = () -> new JdbcTemplate(router).update(INSERT_SQL);
            router.setTargetDataSources(Map.of("tenant", plainTemplate.getDataSource()));
            router.initialize();
            assertRefused("the DataSource database/tenant would commit outside", () -> bookSlot(other, insert));
            assertOutcome(0);
            router.setTargetDataSources(Map.of("tenant",
                    new ManagedPool().createDataSource(other.getEnvironment(), other.getBean(XalogNodes.class))));
            router.initialize();
            bookSlot(other, insert);
        }
        assertOutcome(1, "new");
    }

    @Test
    void bookingRollsBackAfterItHasUsedASourceThatIsInNoBean() {
        assertRefused("DriverManagerDataSource is outside this transaction",
                () -> bookSlot(context, () -> plainTemplate.update(INSERT_SQL)));
        assertCounters(sailing, 1, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bookingGetsNoConnectionOfASourceThatIsInNoBean(boolean isResumed) {
        TransactionTemplate suspension = new TransactionTemplate(context.getBean(JtaTransactionManager.class));
        suspension.setPropagationBehavior(Propagation.NOT_SUPPORTED.value());
        assertRefused("DriverManagerDataSource is outside this transaction", () -> bookSlot(context, () -> {
            if (isResumed) {
                suspension.executeWithoutResult(status -> plainTemplate.execute("SELECT 1"));
            }
            return plainTemplate.update(INSERT_SQL);
        }));
        assertOutcome(0);
    }

    /** Hibernate's flush, with its entity listeners, runs in such a JTA synchronization. */
    @Test
    void flushAtTheCommitGetsNoConnectionOfASourceThatIsInNoBean() {
        var manager = context.getBean(JtaTransactionManager.class).getTransactionManager();
        assertRefused("DriverManagerDataSource is outside this transaction", () -> bookSlot(context, () -> {
            manager.getTransaction().registerSynchronization(
                    new EntityManagerFactoryCheck.BeforeCompletion(() -> plainTemplate.update(INSERT_SQL)));
            return null;
        }));
        assertOutcome(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void statementBeforeAFirstSessionDuringTheFlushIsRefused(boolean isDuringFlush) {
        JtaTransactionManager manager = context.getBean(JtaTransactionManager.class);
        assertRefused("DriverManagerDataSource is outside this transaction",
                () -> new TransactionTemplate(manager).executeWithoutResult(status -> {
                    if (!isDuringFlush) {
                        plainTemplate.update(INSERT_SQL);
                    }
                    assertDoesNotThrow(() -> manager.getTransactionManager().getTransaction().registerSynchronization(
                            new EntityManagerFactoryCheck.BeforeCompletion(() -> {
                                if (isDuringFlush) {
                                    plainTemplate.update(INSERT_SQL);
                                }
                                context.getBean(XalogNodes.class).getSession("inventory")
                                        .increment(sailing.getBytes(UTF_8), -1);
                            })));
                }));
        assertOutcome(0);
    }

    /** If contexts share a manager, the borrows are checked only from getSession on. */
    @Test
    void firstSessionDuringTheFlushChecksTheEarlierConnectionsOfASharedManager() throws Exception {
        try (var other = startContext(Map.of())) {
            JtaTransactionManager manager = other.getBean(JtaTransactionManager.class);
            TransactionChecks secondChecks =
                    new TransactionChecks(manager, new EntityManagerFactoryCheck(other), Set.of());
            TransactionStatus transaction = manager.getTransaction(null);
            plainTemplate.execute("SELECT 1");
            manager.getTransactionManager().getTransaction().registerSynchronization(
                    new EntityManagerFactoryCheck.BeforeCompletion(() -> other.getBean(XalogNodes.class)
                            .getSession("inventory").increment(sailing.getBytes(UTF_8), -1)));
            assertRefused("DriverManagerDataSource is outside this transaction", () -> manager.commit(transaction));
            secondChecks.destroy();
        }
        assertOutcome(0);
    }

    /** The starter learns of a scope in such a transaction only at getSession. */
    @Test
    void transactionThatJtaBeganRollsBackAfterItHasUsedASourceThatIsInNoBean() throws Exception {
        JtaTransactionManager manager = context.getBean(JtaTransactionManager.class);
        manager.getUserTransaction().begin();
        new TransactionTemplate(manager).executeWithoutResult(status -> {
            plainTemplate.execute("SELECT 1");
            context.getBean(XalogNodes.class).getSession("inventory").increment(sailing.getBytes(UTF_8), -1);
        });
        assertThrows(RollbackException.class, manager.getUserTransaction()::commit);
        assertOutcome(0);
    }

    @Test
    void commitHookMayUseASourceThatIsInNoBean() throws Exception {
        bookSlot(context, Executors.callable(() ->
                TransactionSynchronizationManager.registerSynchronization(new TransactionSynchronization() {
                    @Override
                    public void afterCommit() {
                        plainTemplate.update(INSERT_SQL);
                    }
                })));
        assertOutcome(1, "new");
    }

    @Test
    void statementBeforeTheFirstSessionGetsNoConnectionOfASourceThatIsInNoBean() {
        assertRefused("DriverManagerDataSource is outside this transaction", () -> new TransactionTemplate(
                context.getBean(JtaTransactionManager.class)).executeWithoutResult(status -> {
                    plainTemplate.update(INSERT_SQL);
                    context.getBean(XalogNodes.class).getSession("inventory").increment(sailing.getBytes(UTF_8), -1);
                }));
        assertOutcome(0);
    }

    @Test
    void knownBugStatementOnADirectConnectionCommitsAlone() {
        assertThrows(IllegalStateException.class, () -> bookSlot(context, () -> {
            try (Connection connection = plainTemplate.getDataSource().getConnection()) {
                connection.createStatement().executeUpdate(INSERT_SQL);
            }
            throw new IllegalStateException("the booking fails");
        }));
        assertCounters(sailing, 1, 0);
        assertThrows(AssertionFailedError.class, () -> assertOutcome(0),
                "journal/bugs/hidden-data-source-commits-alone.md appears to be fixed");
    }

    @Test
    void managerHasSpringsSettingsAndListeners() throws Exception {
        try (var other = startContext(Map.of("spring.transaction.default-timeout", "1s"), ListenerBean.class)) {
            JtaTransactionManager manager = other.getBean(JtaTransactionManager.class);
            assertEquals(1, manager.getDefaultTimeout());
            assertSame(other.getBean(ListenerBean.class), manager.getTransactionExecutionListeners().iterator().next());
            var transaction = manager.getTransaction(null);
            waitUntil("the transaction times out",
                    () -> manager.getTransactionManager().getStatus() == Status.STATUS_ROLLEDBACK);
            assertThrows(UnexpectedRollbackException.class, () -> manager.commit(transaction));
        }
    }

    @Test
    void propertyVouchesForAResource() {
        startContext(Map.of("xalog.trusted-resources", "example.First,example.Second")).close();
        assertTrue(List.of(System.getProperty("xalog.trustedResources").split(","))
                .containsAll(List.of("example.First", "example.Second")));
    }
}
