package io.xalog.spring;

import static io.xalog.spring.BookingApplication.NO_HOOK;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionImple;
import io.agroal.api.AgroalDataSource;
import io.agroal.api.configuration.supplier.AgroalDataSourceConfigurationSupplier;
import io.xalog.client.ConditionFailedException;
import io.xalog.client.LocalTransaction;
import io.xalog.client.XalogException;
import io.xalog.client.narayana.AgroalIntegration;
import io.xalog.testing.PostgresServer;
import jakarta.persistence.EntityManagerFactory;
import jakarta.transaction.Synchronization;
import jakarta.transaction.TransactionManager;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import javax.sql.XAConnection;
import javax.transaction.xa.XAResource;
import org.apache.tomcat.dbcp.dbcp2.managed.BasicManagedDataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.Driver;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.xa.PGXADataSource;
import org.springframework.beans.factory.support.DefaultListableBeanFactory;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Scope;
import org.springframework.context.annotation.ScopedProxyMode;
import org.springframework.context.support.GenericApplicationContext;
import org.springframework.core.env.Environment;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource;
import org.springframework.transaction.NoTransactionException;
import org.springframework.transaction.UnexpectedRollbackException;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

class XalogAutoConfigurationTest extends StarterFixture {
    static class OwnManager {
        @Bean
        JtaTransactionManager createOwnManager() {
            return new JtaTransactionManager(com.arjuna.ats.jta.TransactionManager.transactionManager());
        }
    }

    /** With the property "enlists", a minimal XA pool. */
    static class OwnDataSource extends OwnManager {
        @Bean("database")
        DataSource createDataSource(Environment environment, JtaTransactionManager manager) {
            PGXADataSource xaSource = new PGXADataSource();
            xaSource.setUrl(environment.getProperty("url"));
            return new PGSimpleDataSource() {
                private static final long serialVersionUID = 1L;

                @Override
                public Connection getConnection() throws SQLException {
                    XAConnection connection = xaSource.getXAConnection();
                    XAResource resource = connection.getXAResource();
                    if (environment.containsProperty("enlists")) {
                        assertDoesNotThrow(
                                () -> manager.getTransactionManager().getTransaction().enlistResource(resource));
                    }
                    return connection.getConnection();
                }
            };
        }
    }

    /** The manual's pool. Without the property "xa", it enlists local transactions. */
    static class ManagedPool {
        @Bean("database")
        DataSource createDataSource(Environment environment, XalogNodes registeredNodes) throws SQLException {
            var configuration = new AgroalDataSourceConfigurationSupplier();
            configuration.connectionPoolConfiguration()
                    .maxSize(4)
                    .transactionIntegration(AgroalIntegration.createIntegration())
                    .connectionFactoryConfiguration()
                    .connectionProviderClass(environment.containsProperty("xa") ? PGXADataSource.class : Driver.class)
                    .jdbcUrl(environment.getProperty("url"));
            return AgroalDataSource.from(configuration);
        }
    }

    static class DbcpPool {
        @Bean("database")
        DataSource createDataSource(Environment environment, JtaTransactionManager manager) {
            PGXADataSource xaSource = new PGXADataSource();
            xaSource.setUrl(environment.getProperty("url"));
            BasicManagedDataSource pool = new BasicManagedDataSource();
            pool.setTransactionManager(manager.getTransactionManager());
            pool.setXaDataSourceInstance(xaSource);
            return pool;
        }
    }

    /**
     * Behind a proxy, routes to an XA pool at startup, and to a plain DataSource for the key "plain". With the
     * property "plain-default", the plain DataSource is the default target instead.
     */
    static class Router extends OwnManager {
        @Bean("database")
        DataSource createDataSource(Environment environment, XalogNodes nodes) throws SQLException {
            PGSimpleDataSource plainSource = new PGSimpleDataSource();
            plainSource.setUrl(environment.getProperty("url"));
            AbstractRoutingDataSource router = new AbstractRoutingDataSource() {
                @Override
                protected Object determineCurrentLookupKey() {
                    return "xa";
                }
            };
            DataSource pool = new ManagedPool().createDataSource(environment, nodes);
            if (environment.containsProperty("plain-default")) {
                router.setDefaultTargetDataSource(plainSource);
                router.setTargetDataSources(Map.of("xa", pool));
            } else {
                router.setDefaultTargetDataSource(pool);
                router.setTargetDataSources(Map.of("plain", plainSource));
            }
            router.afterPropertiesSet();
            return new DelegatingDataSource(router);
        }
    }

    /** The scope is not registered, so every call of the proxy throws. */
    static class ScopedDataSource extends OwnManager {
        @Bean("database")
        @Scope(scopeName = "request", proxyMode = ScopedProxyMode.INTERFACES)
        DataSource createDataSource() {
            return new PGSimpleDataSource();
        }
    }

    @Test
    void soldOutIsTypedAndRollsBackTheCharge() throws Exception {
        createSailing("sold-out", 1);
        application.bookSlot("sold-out", NO_HOOK, NO_HOOK);
        assertThrows(ConditionFailedException.class, () -> application.bookSlot("sold-out", NO_HOOK, NO_HOOK));
        assertCounters("sold-out", 0, 100);
    }

    @Test
    void failedPrepareIsRetriedInANewTransaction() throws Exception {
        createSailing("retried", 5);
        AtomicInteger commitAttemptCount = new AtomicInteger();
        application.bookSlot("retried", NO_HOOK, () -> {
            if (commitAttemptCount.incrementAndGet() == 1) {
                servers.get(0).restart();
            }
            return null;
        });
        assertEquals(2, commitAttemptCount.get());
        assertCounters("retried", 4, 100);
    }

    @Test
    void retriedWorkRepeatsAfterAConflictAtTheCommit() throws Exception {
        createSailing("conflict", 5);
        LocalTransaction lockHolder = observers.get(1).beginTransaction();
        lockHolder.getForUpdate("conflict".getBytes(UTF_8));
        AtomicInteger commitAttemptCount = new AtomicInteger();
        application.bookSlot("conflict", NO_HOOK, () -> {
            if (commitAttemptCount.incrementAndGet() == 2) {
                lockHolder.close();
            }
            return null;
        });
        assertEquals(2, commitAttemptCount.get());
        assertCounters("conflict", 4, 100);
    }

    @Test
    void callFromAnAfterCommitHookIsRetried() throws Exception {
        createSailing("hook", 5);
        AtomicInteger attemptCount = new AtomicInteger();
        Callable<?> restartOnce = () -> {
            if (attemptCount.incrementAndGet() == 1) {
                servers.get(0).restart();
            }
            return null;
        };
        application.bookSlot("hook", NO_HOOK, () -> {
            TransactionSynchronizationManager.registerSynchronization(new TransactionSynchronization() {
                @Override
                public void afterCommit() {
                    assertDoesNotThrow(() -> application.bookSlot("hook", NO_HOOK, restartOnce));
                }
            });
            return null;
        });
        assertEquals(2, attemptCount.get());
        assertCounters("hook", 3, 200);
    }

    @Test
    void callFromATransactionThatJtaBeganIsNotRetried() throws Exception {
        createSailing("jta", 5);
        AtomicInteger attemptCount = new AtomicInteger();
        TransactionManager manager = context.getBean(JtaTransactionManager.class).getTransactionManager();
        manager.begin();
        try {
            assertThrows(UnexpectedRollbackException.class, () -> application.bookSlot("jta", NO_HOOK, () -> {
                assertEquals(1, attemptCount.incrementAndGet());
                servers.get(0).restart();
                return null;
            }));
        } finally {
            manager.rollback();
        }
    }

    @Test
    void innerTransactionsAreIndependentOfTheOuter() throws Exception {
        createSailing("outer", 5);
        application.bookSlot("outer", NO_HOOK, () ->
                assertThrows(ConditionFailedException.class, () -> application.bookSlot("empty", NO_HOOK, NO_HOOK)));
        assertThrows(ArithmeticException.class, () -> application.bookSlot("outer", NO_HOOK, () -> {
            application.bookSlot("outer", NO_HOOK, NO_HOOK);
            throw new ArithmeticException();
        }));
        assertCounters("outer", 3, 200);
        assertCounters("empty", 0, 0);
    }

    @ParameterizedTest
    @CsvSource({"'',booking", "booking-eu,booking-eu"})
    void lockConflictNamesTheApplication(String configuredName, String expectedName) {
        String[] arguments =
                buildArguments(Map.of("spring.application.name", "booking", "xalog.application-name", configuredName));
        byte[] key = expectedName.getBytes(UTF_8);
        try (ConfigurableApplicationContext named = SpringApplication.run(BookingApplication.class, arguments);
                LocalTransaction holder = named.getBean(XalogNodes.class).getClient("billing").beginTransaction()) {
            holder.getForUpdate(key);
            String message = assertThrows(XalogException.class, () -> observers.get(1).get(key)).getMessage();
            assertTrue(message.contains("/" + expectedName + ";"), message);
        }
    }

    @Test
    void sessionNeedsATransactionAndAKnownNode() {
        XalogNodes nodes = context.getBean(XalogNodes.class);
        assertThrows(NoTransactionException.class, () -> nodes.getSession("billing"));
        assertEquals("xalog.nodes has no node \"biling\", only [billing, inventory]",
                assertThrows(IllegalArgumentException.class, () -> nodes.getSession("biling")).getMessage());
    }

    @ParameterizedTest
    @CsvSource({
        "xalog.narayana.node-identifier,'',xalog.narayana.node-identifier is missing",
        "xalog.narayana.log-directory,'',xalog.narayana.log-directory is missing",
        "xalog.narayana.node-identifier,other,this JVM has started",
        "xalog.nodes.billing.store-id,'',xalog.nodes.billing: store-id is missing",
        "xalog.nodes.billing.endpoint,127.0.0.1,does not have the form HOST:PORT",
        "xalog.nodes.billing.request-timeout,0s,xalog.nodes.billing: requestTimeout is",
        "xalog.nodes.billing.tls.key,key.pem,xalog.nodes.billing: tls needs"})
    void invalidPropertyStopsTheStartup(String name, String value, String expectedText) {
        Exception exception = assertThrows(RuntimeException.class,
                () -> SpringApplication.run(BookingApplication.class, buildArguments(Map.of(name, value))));
        assertTrue(exception.getMessage().contains(expectedText), exception.getMessage());
    }

    @Test
    void unsupportedPoolStopsTheStartup(@TempDir Path directory) throws Exception {
        try (PostgresServer postgres = new PostgresServer(directory.resolve("postgres"), "shared_buffers=8MB")) {
            String message = assertThrows(IllegalStateException.class,
                    () -> startContextWith(DbcpPool.class, Map.of("url", postgres.getJdbcUrl())).close()).getMessage();
            assertTrue(message.contains("xalog does not support DBCP") && message.contains("use Agroal"), message);
        }
    }

    @Test
    void dataSourceBesideTheApplicationsOwnManagerMustEnlist(@TempDir Path directory) throws Exception {
        try (PostgresServer postgres = new PostgresServer(directory.resolve("postgres"), "shared_buffers=8MB")) {
            String url = postgres.getJdbcUrl();
            String message = assertThrows(IllegalStateException.class,
                    () -> startContextWith(OwnDataSource.class, Map.of("url", url))).getMessage();
            assertTrue(message.contains("the DataSource database would commit outside"), message);
            startContextWith(OwnDataSource.class, Map.of("url", url, "enlists", "true")).close();
            startContextWith(OwnDataSource.class,
                    Map.of("url", url, "xalog.non-transactional-data-sources", "database")).close();
        }
    }

    @Test
    void poolThatEnlistsALocalTransactionStopsTheStartup(@TempDir Path directory) throws Exception {
        try (PostgresServer postgres = new PostgresServer(directory.resolve("postgres"), "shared_buffers=8MB")) {
            String url = postgres.getJdbcUrl();
            String message = assertThrows(IllegalStateException.class,
                    () -> startContextWith(ManagedPool.class, Map.of("url", url)).close()).getMessage();
            assertTrue(message.contains("the DataSource database cannot prepare"), message);
            startContextWith(ManagedPool.class, Map.of("url", url, "xa", "true")).close();
        }
    }

    static void createTable(DataSource pool) throws SQLException {
        try (Connection connection = pool.getConnection(); Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE bookings (id text, status text)");
        }
    }

    @Test
    void everyTargetOfARoutingDataSourceMustEnlist(@TempDir Path directory) throws Exception {
        try (PostgresServer postgres = new PostgresServer(directory.resolve("postgres"), "shared_buffers=8MB")) {
            Map<String, String> overrides = new HashMap<>(Map.of("url", postgres.getJdbcUrl(), "xa", "true"));
            String message = assertThrows(IllegalStateException.class,
                    () -> startContextWith(Router.class, overrides).close()).getMessage();
            assertTrue(message.contains("the DataSource database/plain would commit outside"), message);
            overrides.put("xalog.non-transactional-data-sources", "database/plain");
            startContextWith(Router.class, overrides).close();
        }
    }

    @ParameterizedTest
    @CsvSource({"plain-default,true,database:default", "xalog.non-transactional-data-sources,database,database/plain"})
    void defaultTargetAndTargetOfASkippedRouterMustEnlist(
            String property, String value, String targetName, @TempDir Path directory) throws Exception {
        try (PostgresServer postgres = new PostgresServer(directory.resolve("postgres"), "shared_buffers=8MB")) {
            Map<String, String> overrides =
                    new HashMap<>(Map.of("url", postgres.getJdbcUrl(), "xa", "true", property, value));
            String message = assertThrows(IllegalStateException.class,
                    () -> startContextWith(Router.class, overrides).close()).getMessage();
            assertTrue(message.contains("the DataSource " + targetName + " would commit outside"), message);
            overrides.put("xalog.non-transactional-data-sources", "database," + targetName);
            startContextWith(Router.class, overrides).close();
        }
    }

    @Test
    void skippedDataSourceNeedNotBeAvailableAtStartup() {
        startContextWith(ScopedDataSource.class, Map.of("spring.sql.init.mode", "never",
                "xalog.non-transactional-data-sources", "database,scopedTarget.database")).close();
    }

    @Test
    void shadowedDataSourceOfAParentContextIsChecked(@TempDir Path directory) throws Exception {
        try (PostgresServer postgres = new PostgresServer(directory.resolve("postgres"), "shared_buffers=8MB");
                GenericApplicationContext parent = createParentContext("database", postgres)) {
            Map<String, String> overrides = new HashMap<>(Map.of("url", postgres.getJdbcUrl(), "xa", "true"));
            Executable startChild = () -> new SpringApplicationBuilder(BookingApplication.class, ManagedPool.class)
                    .parent(parent).run(buildArguments(overrides)).close();
            String message = assertThrows(IllegalStateException.class, startChild).getMessage();
            assertTrue(message.contains("the DataSource parent:database would commit outside"), message);
            overrides.put("xalog.non-transactional-data-sources", "parent:database");
            assertDoesNotThrow(startChild);
        }
    }

    private static GenericApplicationContext createParentContext(String beanName, PostgresServer postgres) {
        PGSimpleDataSource source = new PGSimpleDataSource();
        source.setUrl(postgres.getJdbcUrl());
        GenericApplicationContext parent = new GenericApplicationContext();
        parent.registerBean(beanName, DataSource.class, () -> source);
        parent.refresh();
        return parent;
    }

    @Test
    void dataSourceOfAParentContextIsChecked(@TempDir Path directory) throws Exception {
        try (PostgresServer postgres = new PostgresServer(directory.resolve("postgres"), "shared_buffers=8MB");
                GenericApplicationContext parent = createParentContext("shared", postgres)) {
            for (boolean hasOwnManager : List.of(false, true)) {
                SpringApplicationBuilder child = new SpringApplicationBuilder(BookingApplication.class).parent(parent);
                if (hasOwnManager) {
                    child.sources(OwnManager.class);
                }
                String message = assertThrows(RuntimeException.class,
                        () -> child.run(buildArguments(Map.of())).close()).getMessage();
                assertTrue(message.contains("would commit outside"), message);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(classes = {JpaConfigurations.SpringFactory.class, JpaConfigurations.NativeFactory.class})
    void bookingRollsBackOnceItsEntityManagerFactoryIsDestroyed(Class<?> beanClass, @TempDir Path directory)
            throws Exception {
        assertEquals(List.of(0L, 0L), runJpaBooking(beanClass, true, directory));
    }

    @Test
    void jpaBookingCommitsAfterOtherBeansAreDestroyed(@TempDir Path directory) throws Exception {
        assertEquals(List.of(1L, 1L), runJpaBooking(JpaConfigurations.SpringFactory.class, false, directory));
    }

    @Test
    void bookingRollsBackOnceAPrivateFactoryIsClosed(@TempDir Path directory) throws Exception {
        assertEquals(List.of(0L, 0L), runJpaBooking(JpaConfigurations.PrivateFactory.class, true, directory));
    }

    /** Destroys a bean before the commit, as the context's close does. Returns the counts of bookings and rows. */
    private List<Long> runJpaBooking(Class<?> beanClass, boolean destroysFactory, Path directory) throws Exception {
        String sailing = beanClass.getSimpleName() + destroysFactory;
        createSailing(sailing, 1);
        try (PostgresServer postgres = new PostgresServer(directory.resolve("postgres"), "shared_buffers=8MB");
                ConfigurableApplicationContext other = SpringApplication.run(
                        new Class<?>[] {BookingApplication.class, ManagedPool.class, beanClass},
                        buildArguments(Map.of("url", postgres.getJdbcUrl(), "xa", "true")))) {
            DataSource pool = other.getBean(DataSource.class);
            createTable(pool);
            boolean isPrivate = beanClass == JpaConfigurations.PrivateFactory.class;
            EntityManagerFactory factory = isPrivate
                    ? other.getBean(JpaConfigurations.PrivateFactory.class).getFactory()
                    : other.getBean(EntityManagerFactory.class);
            Class<?> destroyedType = destroysFactory ? EntityManagerFactory.class : JdbcTemplate.class;
            String beanName = other.getBeanNamesForType(isPrivate ? beanClass : destroyedType)[0];
            try {
                other.getBean(BookingApplication.class).bookSlot(sailing, NO_HOOK, () -> {
                    // Runs right before Hibernate's synchronization.
                    TransactionImple.getTransaction().registerSynchronization(
                            new BeanDestruction((DefaultListableBeanFactory) other.getBeanFactory(), beanName));
                    factory.createEntityManager().persist(new JpaConfigurations.BookingRow());
                    return null;
                });
            } catch (UnexpectedRollbackException exception) {
                String message = exception.getMostSpecificCause().getMessage();
                String factoryName = isPrivate ? "of Hibernate" : beanName;
                assertTrue(message.contains("EntityManagerFactory " + factoryName), message);
                // The lookup recreates the bean, after which bookings commit again.
                other.getBean(beanName);
                createSailing(sailing + "-later", 1);
                other.getBean(BookingApplication.class).bookSlot(sailing + "-later", NO_HOOK, NO_HOOK);
            }
            return List.of(1 - readCounters(sailing).get(0),
                    new JdbcTemplate(pool).queryForObject("SELECT count(*) FROM bookings", Long.class));
        }
    }

    private record BeanDestruction(DefaultListableBeanFactory beans, String beanName) implements Synchronization {
        @Override
        public void beforeCompletion() {
            beans.destroySingleton(beanName);
        }

        @Override
        public void afterCompletion(int status) {
        }
    }

    @Test
    void applicationMayDefineItsOwnManager() throws Exception {
        createSailing("own-manager", 1);
        try (ConfigurableApplicationContext other = startContextWith(OwnManager.class, Map.of())) {
            assertEquals(List.of("createOwnManager"), List.of(other.getBeanNamesForType(JtaTransactionManager.class)));
            other.getBean(BookingApplication.class).bookSlot("own-manager", NO_HOOK, NO_HOOK);
        }
        assertCounters("own-manager", 0, 100);
    }
}
