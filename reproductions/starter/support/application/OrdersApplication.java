package orders;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.agroal.api.AgroalDataSource;
import io.agroal.api.configuration.supplier.AgroalDataSourceConfigurationSupplier;
import io.xalog.client.ConditionFailedException;
import io.xalog.client.LocalTransaction;
import io.xalog.client.narayana.AgroalIntegration;
import io.xalog.spring.RetryTransaction;
import io.xalog.spring.XalogNodes;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.Table;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.sql.DataSource;
import org.postgresql.xa.PGXADataSource;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.ApplicationEventPublisher;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Profile;
import org.springframework.core.NestedExceptionUtils;
import org.springframework.data.jpa.repository.JpaRepository;
import org.springframework.data.jpa.repository.config.EnableJpaRepositories;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource;
import org.springframework.stereotype.Component;
import org.springframework.stereotype.Service;
import org.springframework.transaction.TransactionExecution;
import org.springframework.transaction.TransactionExecutionListener;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.event.TransactionPhase;
import org.springframework.transaction.event.TransactionalEventListener;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** A web application with Spring Data JPA and the pool of docs/java-two-phase.md. */
@SpringBootApplication
@EnableJpaRepositories(considerNestedRepositories = true)
public class OrdersApplication {
    @Entity
    @Table(name = "orders")
    public static class OrderRow {
        @Id
        String id;
        String status;
    }

    public interface Orders extends JpaRepository<OrderRow, String> {
    }

    public record BookingEvent(String orderId) {
    }

    @Component
    public static class BookingListeners {
        final List<String> calls = new CopyOnWriteArrayList<>();

        @TransactionalEventListener
        public void recordCommit(BookingEvent event) {
            calls.add("AFTER_COMMIT:" + event.orderId());
        }

        @TransactionalEventListener(phase = TransactionPhase.AFTER_ROLLBACK)
        public void recordRollback(BookingEvent event) {
            calls.add("AFTER_ROLLBACK:" + event.orderId());
        }
    }

    @Service
    public static class Bookings {
        private final XalogNodes nodes;
        private final Orders orders;
        private final ApplicationEventPublisher publisher;

        Bookings(XalogNodes nodes, Orders orders, ApplicationEventPublisher publisher) {
            this.nodes = nodes;
            this.orders = orders;
            this.publisher = publisher;
        }

        private void takeSlot(String orderId) {
            nodes.getSession("inventory").increment(("order/" + orderId).getBytes(UTF_8), 1);
        }

        @Transactional
        public void bookOrder(OrderRow order) {
            order.status = "booked";
            takeSlot(order.id);
        }

        @Transactional
        public void bookOrderWithAudit(OrderRow order) {
            bookOrder(order);
            writeAuditRow(order.id);
        }

        @Transactional
        public void writeAuditRow(String orderId) {
            OrderRow auditRow = new OrderRow();
            auditRow.id = "audit-" + orderId;
            auditRow.status = "audit";
            orders.save(auditRow);
        }

        /** Uses only xalog. Fails with ConditionFailedException if the counter of free upgrades is 0. */
        @Transactional
        public void reserveUpgrade() {
            nodes.getSession("inventory").increment("free-upgrades".getBytes(UTF_8), -1, 0);
        }

        @RetryTransaction
        @Transactional
        public void bookOrderById(String orderId) {
            orders.findById(orderId).orElseThrow().status = "booked";
            takeSlot(orderId);
        }

        @Transactional(timeout = 1)
        public void bookOrderSlowly(OrderRow order) throws InterruptedException {
            bookOrder(order);
            Thread.sleep(2500);
        }

        @Transactional(timeout = 1)
        public void insertOrder(String orderId, long delayMillis) throws InterruptedException {
            takeSlot(orderId);
            OrderRow order = new OrderRow();
            order.id = orderId;
            order.status = "booked";
            orders.save(order);
            Thread.sleep(delayMillis);
        }

        /** Uses only xalog. */
        @Transactional(timeout = 1)
        public void computeQuote(long delayMillis) throws InterruptedException {
            nodes.getSession("inventory").get("tariff".getBytes(UTF_8));
            Thread.sleep(delayMillis);
        }

        @Transactional(readOnly = true)
        public void bookOrderReadOnly(OrderRow order) {
            bookOrder(order);
        }

        @Transactional(readOnly = true)
        public void readOrder(String orderId) {
            orders.findById(orderId);
            nodes.getSession("inventory").get(("order/" + orderId).getBytes(UTF_8));
        }

        @Transactional
        public void bookWithEvent(String orderId) throws InterruptedException {
            takeSlot(orderId);
            publisher.publishEvent(new BookingEvent(orderId));
            // The script starts to drop responses in this interval, so that only the commit's is lost.
            System.out.println("about to commit " + orderId);
            Thread.sleep(700);
        }
    }

    @Service
    public static class BookingSteps {
        private final Bookings bookings;

        BookingSteps(Bookings bookings) {
            this.bookings = bookings;
        }

        @Transactional(propagation = Propagation.REQUIRES_NEW)
        public void bookInNewTransaction(OrderRow order) {
            bookings.bookOrderWithAudit(order);
        }

        @Transactional(readOnly = true)
        public void runReadOnly(Runnable step) {
            step.run();
        }
    }

    /** Has a pool for each tenant. The scripts use only the tenant "acme". */
    public static class TenantRouter extends AbstractRoutingDataSource {
        private final Map<Object, Object> pools = new ConcurrentHashMap<>();

        TenantRouter() {
            setTargetDataSources(pools);
        }

        void addTenant(String tenant, DataSource pool) {
            pools.put(tenant, pool);
            initialize();
        }

        @Override
        protected Object determineCurrentLookupKey() {
            return "acme";
        }
    }

    /** Sets a variable for PostgreSQL's row-level security in each transaction. */
    @Component
    @Profile("listener")
    public static class TenantListener implements TransactionExecutionListener {
        private final JdbcTemplate jdbcTemplate;

        TenantListener(JdbcTemplate jdbcTemplate) {
            this.jdbcTemplate = jdbcTemplate;
        }

        @Override
        public void afterBegin(TransactionExecution transaction, Throwable beginFailure) {
            jdbcTemplate.execute("SET LOCAL orders.tenant = 'acme'");
        }
    }

    @RestController
    public static class BookingController {
        private final Bookings bookings;
        private final Orders orders;
        private final BookingListeners listeners;
        private final DataSource source;
        private final XalogNodes nodes;
        @Value("${orders.url}")
        String url;
        @Autowired
        BookingSteps steps;

        BookingController(
                Bookings bookings, Orders orders, BookingListeners listeners, DataSource source, XalogNodes nodes) {
            this.bookings = bookings;
            this.orders = orders;
            this.listeners = listeners;
            this.source = source;
            this.nodes = nodes;
        }

        @GetMapping("/ready")
        String getReadiness() {
            return "ready";
        }

        @GetMapping("/listener-calls")
        String listListenerCalls() {
            return String.join(" ", listeners.calls);
        }

        @GetMapping("/run")
        String runOperation(String operation, String id) throws Exception {
            switch (operation) {
                case "add-tenant" -> ((TenantRouter) source).addTenant(id, createPool(url));
                case "book-entity" -> bookings.bookOrder(findOrder(id));
                case "book-read-only" -> bookings.bookOrderReadOnly(findOrder(id));
                case "book-with-event" -> bookings.bookWithEvent(id);
                case "book-ids" -> {
                    return bookOrders(id.split(","));
                }
                case "read-then-book" -> {
                    OrderRow order = findOrder(id);
                    bookings.readOrder(id);
                    bookings.bookOrder(order);
                }
                case "upgrade-then-book" -> {
                    OrderRow order = findOrder(id);
                    try {
                        bookings.reserveUpgrade();
                    } catch (ConditionFailedException soldOut) {
                        // The order is booked without an upgrade.
                    }
                    bookings.bookOrderWithAudit(order);
                }
                case "time-out-then-audit" -> {
                    try {
                        bookings.bookOrderSlowly(findOrder(id));
                    } catch (RuntimeException timeout) {
                        bookings.writeAuditRow(id);
                        throw timeout;
                    }
                }
                case "slow-quote-then-book", "quote-then-book" -> {
                    String quoteResult = "OK";
                    try {
                        bookings.computeQuote(operation.startsWith("slow") ? 2500 : 0);
                    } catch (RuntimeException timeout) {
                        quoteResult = reportFailure(timeout);
                    }
                    return bookOrders(id.split(",")) + " (quote: " + quoteResult + ")";
                }
                case "book-in-new" -> steps.bookInNewTransaction(findOrder(id));
                case "book-in-new-inside-read-only" -> {
                    OrderRow order = findOrder(id);
                    steps.runReadOnly(() -> steps.bookInNewTransaction(order));
                }
                case "insert" -> bookings.insertOrder(id, 0);
                case "insert-near-timeout" -> bookings.insertOrder(id, 900 + (long) (Math.random() * 200));
                case "hold-lock" -> {
                    try (LocalTransaction transaction = nodes.getClient("inventory").beginTransaction()) {
                        transaction.getForUpdate(("order/" + id).getBytes(UTF_8));
                        Thread.sleep(4000);
                    }
                }
                default -> throw new IllegalArgumentException("unknown operation " + operation);
            }
            return "OK";
        }

        private OrderRow findOrder(String orderId) {
            return orders.findById(orderId).orElseThrow();
        }

        private String bookOrders(String[] orderIds) {
            List<String> results = new ArrayList<>();
            for (String orderId : orderIds) {
                try {
                    bookings.bookOrderById(orderId);
                    results.add("OK");
                } catch (RuntimeException failure) {
                    results.add(reportFailure(failure));
                }
            }
            return String.join("; ", results);
        }

        @ExceptionHandler
        String reportFailure(Exception exception) {
            return "FAILED " + exception.getClass().getSimpleName() + ": "
                    + NestedExceptionUtils.getMostSpecificCause(exception);
        }
    }

    static DataSource createPool(String url) throws SQLException {
        var configuration = new AgroalDataSourceConfigurationSupplier();
        configuration.connectionPoolConfiguration()
                .maxSize(20)
                .transactionIntegration(AgroalIntegration.createIntegration())
                .connectionFactoryConfiguration()
                .connectionProviderClassName(System.getProperty("orders.driver", PGXADataSource.class.getName()))
                .jdbcUrl(url);
        return AgroalDataSource.from(configuration);
    }

    @Bean
    @Profile("!router")
    DataSource createDataSource(XalogNodes registeredNodes, @Value("${orders.url}") String url) throws SQLException {
        return createPool(url);
    }

    @Bean("tenants")
    @Profile("router")
    TenantRouter createRouter(XalogNodes registeredNodes, @Value("${orders.url}") String url,
            @Value("${orders.initial-tenants:}") List<String> initialTenants) throws SQLException {
        TenantRouter router = new TenantRouter();
        for (String tenant : initialTenants) {
            router.addTenant(tenant, createPool(url));
        }
        return router;
    }

    public static void main(String[] arguments) {
        SpringApplication.run(OrdersApplication.class, arguments);
    }
}
