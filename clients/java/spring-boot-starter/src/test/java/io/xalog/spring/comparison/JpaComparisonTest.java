package io.xalog.spring.comparison;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.agroal.api.AgroalDataSource;
import io.agroal.api.configuration.supplier.AgroalDataSourceConfigurationSupplier;
import io.xalog.client.LocalTransaction;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogException;
import io.xalog.client.narayana.AgroalIntegration;
import io.xalog.spring.RetryTransaction;
import io.xalog.spring.XalogAutoConfiguration;
import io.xalog.spring.XalogNodes;
import io.xalog.spring.comparison.Orders.Order;
import io.xalog.testing.PostgresServer;
import io.xalog.testing.XalogNode;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.Driver;
import org.postgresql.xa.PGXADataSource;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.SpringBootVersion;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ApplicationContext;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.core.env.Environment;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.orm.jpa.JpaTransactionManager;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.annotation.Transactional;

/**
 * Runs seeded programs with the starter, whose slots are in xalog, and with JpaTransactionManager, whose slots are in
 * the database. Both must fail or succeed together, and store the same values. Most programs misuse JPA on purpose.
 * The module spring-boot-4-tests runs it too. Another range of seeds is
 * {@code -Dcomparison.firstSeed=N -Dcomparison.programCount=N}.
 */
class JpaComparisonTest {
    private static final int FIRST_SEED = Integer.getInteger("comparison.firstSeed", 0);
    private static final int PROGRAM_COUNT = Integer.getInteger("comparison.programCount", 400);
    private static final byte[] LOCKED_KEY = "locked".getBytes(UTF_8);

    /** For each RETRIED step of the current program, in the order of their starts. */
    private final List<AtomicInteger> attemptCounts = new ArrayList<>();
    private final Map<String, Integer> caseCounts = new TreeMap<>();

    @EnableAutoConfiguration
    static class Application {
        @Bean
        DataSource createDataSource(Environment environment, ObjectProvider<XalogNodes> nodes) throws SQLException {
            var configuration = new AgroalDataSourceConfigurationSupplier();
            var pool = configuration.connectionPoolConfiguration().maxSize(10);
            boolean hasStarter = nodes.getIfAvailable() != null;
            if (hasStarter) {
                pool.transactionIntegration(AgroalIntegration.createIntegration());
            }
            pool.connectionFactoryConfiguration().jdbcUrl(environment.getProperty("url"))
                    .connectionProviderClass(hasStarter ? PGXADataSource.class : Driver.class);
            return AgroalDataSource.from(configuration);
        }

        @RetryTransaction
        @Transactional(propagation = Propagation.REQUIRES_NEW)
        public void runRetriedTransaction(Order argument, Runnable body) {
            body.run();
        }
    }

    private record Result(boolean isSuccess, int booked, int noteCount, int itemCount, int version, int slotCount) {
    }

    private final class StarterRequest extends Request {
        private final XalogNodes nodes = context.getBean(XalogNodes.class);
        private int bookingCount;

        StarterRequest(ApplicationContext context, Program program, int orderId) {
            super(context, program, orderId);
        }

        @Override
        void takeSlot() {
            nodes.getSession("inventory").put((orderId + "/" + bookingCount++).getBytes(UTF_8), new byte[1]);
        }

        @Override
        void runRetriedTransaction(Order argument, Runnable body) {
            AtomicInteger attemptCount = new AtomicInteger();
            attemptCounts.add(attemptCount);
            int stepCount = attemptCounts.size();
            try {
                context.getBean(Application.class).runRetriedTransaction(argument, () -> {
                    attemptCounts.subList(stepCount, attemptCounts.size()).clear();
                    boolean isFirstAttempt = attemptCount.incrementAndGet() == 1;
                    body.run();
                    if (isFirstAttempt) {
                        nodes.getSession("conflicts").getForUpdate(LOCKED_KEY);
                    }
                });
            } catch (XalogException conflict) {
                throw new InjectedFailure();
            }
        }

        int countSlots() {
            return nodes.getClient("inventory")
                    .scan((orderId + "/").getBytes(UTF_8), (orderId + "0").getBytes(UTF_8)).size();
        }
    }

    private final class JpaRequest extends Request {
        private final JdbcTemplate database = context.getBean(JdbcTemplate.class);
        private final Iterator<AtomicInteger> starterAttemptCounts = attemptCounts.iterator();

        JpaRequest(ApplicationContext context, Program program, int orderId) {
            super(context, program, orderId);
        }

        @Override
        void takeSlot() {
            database.update("INSERT INTO slots VALUES (?)", orderId);
        }

        /** A transaction that the starter has repeated must equal one that succeeds at its first attempt. */
        @Override
        void runRetriedTransaction(Order argument, Runnable body) {
            boolean wasRepeated = starterAttemptCounts.next().get() > 1;
            runScope(Propagation.REQUIRES_NEW, () -> {
                body.run();
                countCase(wasRepeated ? "repeated" : "not repeated");
                if (!wasRepeated) {
                    throw new InjectedFailure();
                }
            });
        }

        int countSlots() {
            return database.queryForObject("SELECT count(*) FROM slots WHERE order_id = ?", Integer.class, orderId);
        }
    }

    private static ConfigurableApplicationContext startContext(PostgresServer postgres, String... properties) {
        return SpringApplication.run(Application.class, Stream.concat(Arrays.stream(properties),
                Stream.of("url=" + postgres.getJdbcUrl(), "logging.level.root=off"))
                .map(property -> "--" + property).toArray(String[]::new));
    }

    private static Result readResult(JdbcTemplate database, int orderId, RuntimeException failure, int slotCount) {
        return database.queryForObject("""
                SELECT booked, (SELECT count(*) FROM notes WHERE order_id = orders.id),
                    (SELECT count(*) FROM items WHERE order_id = orders.id), version FROM orders WHERE id = ?""",
                (row, index) -> new Result(failure == null, row.getInt(1), row.getInt(2), row.getInt(3), row.getInt(4),
                        slotCount), orderId);
    }

    private void countCase(String name) {
        caseCounts.merge(name, 1, Integer::sum);
    }

    /** Returns a description of the difference, or null. */
    private String compareProgram(ApplicationContext starterContext, ApplicationContext jpaContext, int seed) {
        Program program = Program.generate(seed);
        JdbcTemplate database = jpaContext.getBean(JdbcTemplate.class);
        database.update("INSERT INTO orders (id) VALUES (?), (?)", 2 * seed, 2 * seed + 1);
        attemptCounts.clear();
        StarterRequest starter = new StarterRequest(starterContext, program, 2 * seed);
        RuntimeException starterFailure = starter.runProgram();
        Result actual = readResult(database, starter.orderId, starterFailure, starter.countSlots());
        JpaRequest jpa = new JpaRequest(jpaContext, program, 2 * seed + 1);
        RuntimeException jpaFailure = jpa.runProgram();
        Result expected = readResult(database, jpa.orderId, jpaFailure, jpa.countSlots());

        boolean hasEqualCounts = expected.booked + expected.noteCount + expected.itemCount == expected.slotCount;
        countCase(!expected.isSuccess ? "failed" : hasEqualCounts ? "equal counts" : "unequal counts");
        Map.of("note", expected.noteCount, "item", expected.itemCount, "version", expected.version)
                .forEach((name, count) -> caseCounts.merge(name, Math.min(count, 1), Integer::sum));
        return actual.equals(expected) ? null : "seed %d: %s%n  JPA: %s, %s%n  starter: %s, %s%n"
                .formatted(seed, program, expected, jpaFailure, actual, starterFailure);
    }

    String getExpectedBootVersionPrefix() {
        return "3.";
    }

    @Test
    void entitiesBehaveAsUnderJpaTransactionManager(@TempDir Path directory) throws Exception {
        // An inner transaction may wait for a row lock of its suspended outer one. No other thread takes a lock.
        try (var postgres = new PostgresServer(directory.resolve("postgres"), "shared_buffers=8MB", "fsync=off",
                        "autovacuum=off", "lock_timeout=10ms");
                var inventory = new XalogNode(directory.resolve("inventory"));
                var conflicts = new XalogNode(directory.resolve("conflicts"));
                var inventoryClient = XalogClient.newBuilder(inventory.getEndpoint()).build();
                var conflictClient = XalogClient.newBuilder(conflicts.getEndpoint()).build();
                var jpaContext = startContext(postgres,
                        "spring.autoconfigure.exclude=" + XalogAutoConfiguration.class.getName());
                var starterContext = startContext(postgres, "xalog.narayana.node-identifier=test",
                        "xalog.narayana.log-directory=" + directory.resolve("log"), "xalog.retry-timeout=1m",
                        "xalog.nodes.inventory.endpoint=" + inventory.getEndpoint(),
                        "xalog.nodes.inventory.store-id=" + inventoryClient.getStoreId(),
                        "xalog.nodes.conflicts.endpoint=" + conflicts.getEndpoint(),
                        "xalog.nodes.conflicts.store-id=" + conflictClient.getStoreId(),
                        "xalog.nodes.conflicts.lock-timeout=1ms")) {
            assertTrue(SpringBootVersion.getVersion().startsWith(getExpectedBootVersionPrefix()));
            assertInstanceOf(JpaTransactionManager.class, jpaContext.getBean(PlatformTransactionManager.class));
            jpaContext.getBean(JdbcTemplate.class).execute(Orders.SCHEMA_SQL);
            List<String> differences = new ArrayList<>();
            for (int seed = FIRST_SEED; seed < FIRST_SEED + PROGRAM_COUNT; seed++) {
                try (LocalTransaction lockHolder = conflictClient.beginTransaction()) {
                    lockHolder.getForUpdate(LOCKED_KEY);
                    Stream.ofNullable(compareProgram(starterContext, jpaContext, seed)).forEach(differences::add);
                }
            }
            System.out.println("cases: " + caseCounts);
            assertEquals(List.of(), differences, differences.size() + " programs differ");
            assertEquals(8, caseCounts.size(), caseCounts::toString);
            assertTrue(Collections.min(caseCounts.values()) >= PROGRAM_COUNT / 50, caseCounts::toString);
        }
    }
}
