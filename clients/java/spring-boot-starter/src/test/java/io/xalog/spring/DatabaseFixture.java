package io.xalog.spring;

import static io.xalog.spring.BookingApplication.NO_HOOK;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.spring.JpaConfigurations.BookingRow;
import io.xalog.spring.JpaConfigurations.Shipment;
import io.xalog.spring.JpaConfigurations.Voyage;
import io.xalog.testing.PostgresServer;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.SpringApplication;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.core.NestedExceptionUtils;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.orm.jpa.EntityManagerFactoryUtils;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.util.ReflectionUtils;

/** Adds PostgreSQL, and requests under open-in-view. */
abstract class DatabaseFixture extends StarterFixture {
    static final String INSERT_SQL = "INSERT INTO bookings VALUES ('booking', 'new')";

    private final AtomicInteger sailingCount = new AtomicInteger();
    PostgresServer postgres;
    JdbcTemplate plainTemplate;
    String sailing;

    @BeforeAll
    void startDatabase(@TempDir Path directory) throws Exception {
        postgres = new PostgresServer(directory.resolve("postgres"), "shared_buffers=8MB");
        plainTemplate = new JdbcTemplate(new DriverManagerDataSource(postgres.getJdbcUrl()));
        plainTemplate.execute("CREATE TABLE bookings (id text, status text)");
    }

    @AfterAll
    void stopDatabase() {
        postgres.close();
    }

    @BeforeEach
    void resetData() {
        plainTemplate.execute("DELETE FROM bookings");
        plainTemplate.execute(Shipment.SCHEMA_SQL);
        plainTemplate.execute(Voyage.SCHEMA_SQL);
        sailing = "sailing-" + sailingCount.incrementAndGet();
        createSailing(sailing, 1);
    }

    ConfigurableApplicationContext startContext(Map<String, String> overrides, Class<?>... beanClasses) {
        Map<String, String> merged = new HashMap<>(Map.of("url", postgres.getJdbcUrl(), "xa", "true"));
        merged.putAll(overrides);
        SpringApplication springApplication = new SpringApplication(BookingApplication.class);
        springApplication.addPrimarySources(List.of(beanClasses));
        return springApplication.run(buildArguments(merged));
    }

    void bookSlot(ConfigurableApplicationContext other, Callable<?> hook) throws Exception {
        other.getBean(BookingApplication.class).bookSlot(sailing, NO_HOOK, hook);
    }

    void assertOutcome(long bookingCount, String... statuses) {
        assertCounters(sailing, 1 - bookingCount, 100 * bookingCount);
        assertEquals(List.of(statuses), plainTemplate.queryForList("SELECT status FROM bookings", String.class));
    }

    static void assertRefused(String expectedText, Executable action) {
        String message =
                NestedExceptionUtils.getMostSpecificCause(assertThrows(RuntimeException.class, action)).getMessage();
        assertTrue(message.contains(expectedText), message);
    }

    /** Binds an EntityManager as OpenEntityManagerInViewInterceptor does, which needs spring-web. */
    void runRequest(ConfigurableApplicationContext other, ThrowingConsumer<EntityManager> controller)
            throws Throwable {
        plainTemplate.update(INSERT_SQL);
        EntityManagerFactory factory = other.getBean(EntityManagerFactory.class);
        try (EntityManager manager = factory.createEntityManager()) {
            TransactionSynchronizationManager.bindResource(factory, new EntityManagerHolder(manager));
            controller.accept(manager);
        } finally {
            TransactionSynchronizationManager.unbindResource(factory);
        }
    }

    record Request(ConfigurableApplicationContext context, EntityManager manager) {
        BookingRow findRow() {
            return getCurrentManager().find(BookingRow.class, "booking");
        }

        Voyage findVoyage(int id) {
            return getCurrentManager().find(Voyage.class, id);
        }

        void runReadOnlyTransaction(Runnable work) {
            TransactionTemplate template = createTemplate();
            template.setReadOnly(true);
            template.executeWithoutResult(status -> work.run());
        }

        EntityManager getCurrentManager() {
            return EntityManagerFactoryUtils.getTransactionalEntityManager(context.getBean(EntityManagerFactory.class));
        }

        TransactionTemplate createTemplate() {
            return new TransactionTemplate(context.getBean(JtaTransactionManager.class));
        }

        void rollBackTransaction(Runnable work) {
            createTemplate().executeWithoutResult(status -> {
                work.run();
                status.setRollbackOnly();
            });
        }

        void rollBackTransaction() {
            rollBackTransaction(() -> context.getBean(XalogNodes.class).getSession("inventory").get(new byte[1]));
        }
    }

    void bookSlot(Request request, Runnable work) {
        try {
            bookSlot(request.context(), Executors.callable(work));
        } catch (Exception exception) {
            ReflectionUtils.rethrowRuntimeException(exception);
        }
    }

    /** Restarts the node after work in the first attempt, which then fails with a retryable error. */
    void bookSlotWithOneFailure(Request request, AtomicInteger attemptCount, Runnable work) {
        bookSlot(request, () -> {
            work.run();
            if (attemptCount.incrementAndGet() == 1) {
                assertDoesNotThrow(servers.get(0)::restart);
            }
        });
    }
}
