package orders;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.agroal.api.AgroalDataSource;
import io.agroal.api.configuration.supplier.AgroalDataSourceConfigurationSupplier;
import io.xalog.client.LocalTransaction;
import io.xalog.client.Retries;
import io.xalog.client.narayana.AgroalIntegration;
import io.xalog.spring.RetryTransaction;
import io.xalog.spring.XalogNodes;
import jakarta.persistence.*;
import java.sql.SQLException;
import java.time.Duration;
import java.util.*;
import javax.sql.DataSource;
import org.postgresql.xa.PGXADataSource;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.core.NestedExceptionUtils;
import org.springframework.data.jpa.repository.JpaRepository;
import org.springframework.data.jpa.repository.config.EnableJpaRepositories;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.*;
import org.springframework.transaction.support.*;
import org.springframework.stereotype.Service;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.web.bind.annotation.*;

/** Spring Data JPA with the documented pool. Each booking adds 1 to orders.slots and to the counter order/ID. */
@SpringBootApplication
@EnableJpaRepositories(considerNestedRepositories = true)
public class OrdersApplication {
    /** A DataSource that is no bean. */
    static DataSource hiddenSource;

    @Entity(name = "OrderRow")
    @Table(name = "orders")
    public static class OrderRow {
        @Id int id;
        int slots;
        String status;
        @ElementCollection @CollectionTable(name = "tags") Set<String> tags = new HashSet<>();
        @OneToMany(mappedBy = "order", cascade = CascadeType.PERSIST) List<Line> lines = new ArrayList<>();

        transient Runnable updateListener = () -> { };

        public void addSlot() {
            slots++;
        }

        @PostUpdate
        void runUpdateListener() {
            updateListener.run();
        }
    }

    @Entity(name = "Line")
    public static class Line {
        @Id @GeneratedValue Long id;
        @ManyToOne OrderRow order;
        int slots;
    }

    public interface Orders extends JpaRepository<OrderRow, Integer> {
    }

    /** The documented form: its methods get IDs, and load their entities inside the transaction. */
    @Service
    public static class Bookings {
        @Autowired Orders orders;
        @Autowired XalogNodes nodes;

        @RetryTransaction
        @Transactional
        public void bookOrder(int id, int sailingId) {
            bookOrderOnce(id, sailingId);
        }

        @Transactional
        public void bookOrderOnce(int id, int sailingId) {
            var session = nodes.getSession("inventory");
            session.getForUpdate(("sailing/" + sailingId).getBytes(UTF_8));
            session.increment(("order/" + id).getBytes(UTF_8), 1);
            orders.findById(id).orElseThrow().slots++;
        }
    }

    @Service
    public static class Transactions {
        @Transactional
        public void runRequired(Runnable step) {
            step.run();
        }

        @RetryTransaction
        @Transactional
        public void runWithRetries(Runnable step) {
            step.run();
        }

        @RetryTransaction
        public void runFacade(Runnable step) {
            step.run();
        }

        @RetryTransaction
        @Transactional(propagation = Propagation.REQUIRES_NEW)
        public void runNewWithRetries(Runnable step) {
            step.run();
        }

        @Transactional(propagation = Propagation.REQUIRES_NEW)
        public void runNew(Runnable step) {
            step.run();
        }

        @Transactional(propagation = Propagation.NOT_SUPPORTED)
        public void runOutside(Runnable step) {
            step.run();
        }

        @Transactional(readOnly = true)
        public void runReadOnly(Runnable step) {
            step.run();
        }
    }

    @RestController
    public static class BookingController {
        @Autowired Transactions transactions;
        @Autowired Bookings bookings;
        @Autowired Orders orders;
        @Autowired XalogNodes nodes;
        @Autowired JtaTransactionManager jtaManager;
        @Autowired DataSource dataSource;
        @PersistenceContext EntityManager manager;
        @PersistenceContext(type = PersistenceContextType.EXTENDED) EntityManager extendedManager;

        BookingController(@Value("${orders.url}") String url) {
            hiddenSource = new DriverManagerDataSource(url);
        }

        @GetMapping("/ready")
        String getReadiness() {
            return "ready";
        }

        private OrderRow findOrder(int id) {
            return orders.findById(id).orElseThrow();
        }

        private void takeSlot(int id) {
            nodes.getSession("inventory").increment(("order/" + id).getBytes(UTF_8), 1);
        }

        private void lockSailing() {
            nodes.getSession("inventory").getForUpdate("sailing/0".getBytes(UTF_8));
        }

        /** Throws ConditionFailedException, because the counter is 0. */
        private void takeSoldOutSlot() {
            nodes.getSession("inventory").increment("sold-out".getBytes(UTF_8), -1, 0);
        }

        private String getResult(Runnable step) {
            try {
                step.run();
                return "OK";
            } catch (RuntimeException failure) {
                return reportFailure(failure);
            }
        }

        private void bookOrder(int id) {
            findOrder(id).addSlot();
            lockSailing();
            takeSlot(id);
        }

        private DataSource getSource(String name) {
            return switch (name) {
                case "hidden" -> hiddenSource;
                case "pool" -> dataSource;
                case "lazy" -> new LazyConnectionDataSourceProxy(dataSource);
                case "aware" -> new TransactionAwareDataSourceProxy(dataSource);
                case "delegating" -> new DelegatingDataSource(dataSource);
                default -> throw new IllegalArgumentException("unknown source " + name);
            };
        }

        private void registerCommitHook(Runnable hook) {
            TransactionSynchronizationManager.registerSynchronization(new TransactionSynchronization() {
                @Override
                public void afterCommit() {
                    hook.run();
                }
            });
        }

        /** operation is audit:SOURCE:POSITION. */
        private void runAuditedBooking(String[] operation, int id) {
            JdbcTemplate template = new JdbcTemplate(getSource(operation[1]));
            Runnable audit = () -> template.update("INSERT INTO audit VALUES (?)", id);
            transactions.runWithRetries(() -> {
                OrderRow order = findOrder(id);
                order.slots++;
                if (!operation[2].startsWith("late")) {
                    takeSlot(id);
                }
                switch (operation[2]) {
                    case "listener" -> order.updateListener = audit;
                    case "both" -> {
                        audit.run();
                        order.updateListener = audit;
                    }
                    case "new-transaction" -> order.updateListener = () -> transactions.runNew(audit);
                    case "after-new-transaction" -> order.updateListener = () -> {
                        transactions.runNew(() -> { });
                        audit.run();
                    };
                    case "commit-hook" -> registerCommitHook(audit);
                    case "late-session" -> {
                        audit.run();
                        order.updateListener = () -> takeSlot(id);
                    }
                    case "late-listener" -> order.updateListener = () -> {
                        takeSlot(id);
                        audit.run();
                    };
                    default -> throw new IllegalArgumentException("unknown position " + operation[2]);
                }
            });
        }

        @GetMapping("/run")
        String runOperation(String operation, int id, boolean trigger) throws Exception {
            switch (operation.split(":")[0]) {
                case "audit" -> runAuditedBooking(operation.split(":"), id);
                case "book" -> bookings.bookOrder(id, 0);
                case "helper-then-save" -> {
                    OrderRow order = findOrder(id);
                    Retries.runTransaction(Duration.ofSeconds(10), () -> bookings.bookOrderOnce(id, trigger ? 0 : id + 1));
                    order.status = "confirmed";
                    orders.save(order);
                }
                case "fallback-then-save" -> {
                    OrderRow order = findOrder(id);
                    if (trigger) {
                        getResult(() -> transactions.runRequired(this::takeSoldOutSlot));
                    }
                    bookings.bookOrderOnce(id, 0);
                    order.status = "confirmed";
                    orders.save(order);
                }
                case "facade-then-save" -> transactions.runFacade(() -> {
                    OrderRow order = findOrder(id);
                    bookings.bookOrder(id, 0);
                    order.status = "confirmed";
                    orders.save(order);
                });
                case "facade-change-first" -> transactions.runFacade(() -> {
                    findOrder(id).slots++;
                    transactions.runRequired(() -> {
                        lockSailing();
                        takeSlot(id);
                    });
                });
                case "facade-read" -> transactions.runFacade(() -> {
                    manager.find(OrderRow.class, id).slots++;
                    nodes.getClient("inventory").get("sailing/0".getBytes(UTF_8));
                    transactions.runRequired(() -> takeSlot(id));
                });
                case "facade-find" -> transactions.runFacade(() -> {
                    manager.find(OrderRow.class, id).slots++;
                    transactions.runRequired(() -> {
                        lockSailing();
                        takeSlot(id);
                    });
                });
                case "hook-without-entity" -> transactions.runRequired(
                        () -> registerCommitHook(() -> transactions.runNewWithRetries(() -> bookOrder(id))));
                case "hook-with-entity" -> transactions.runRequired(() -> {
                    findOrder(id).status = "accepted";
                    registerCommitHook(() -> transactions.runNewWithRetries(() -> bookOrder(id)));
                });
                case "outside-without-entity" -> transactions.runRequired(
                        () -> transactions.runOutside(() -> transactions.runWithRetries(() -> bookOrder(id))));
                case "outside-then-save" -> transactions.runRequired(() -> {
                    OrderRow order = findOrder(id);
                    transactions.runOutside(() -> transactions.runWithRetries(() -> {
                        order.slots++;
                        orders.save(order);
                        lockSailing();
                        takeSlot(id);
                    }));
                });
                case "proxy-then-save" -> {
                    OrderRow order = orders.getReferenceById(id);
                    transactions.runWithRetries(() -> bookOrder(id));
                    orders.save(order);
                }
                case "reload-after-rollback" -> {
                    OrderRow[] order = {null};
                    getResult(() -> transactions.runRequired(() -> {
                        order[0] = findOrder(id);
                        takeSoldOutSlot();
                    }));
                    transactions.runWithRetries(() -> bookOrder(id));
                }
                case "clear-then-book" -> {
                    findOrder(id);
                    manager.clear();
                    transactions.runWithRetries(() -> bookOrder(id));
                }
                case "extended-then-save" -> {
                    OrderRow order = extendedManager.find(OrderRow.class, id);
                    transactions.runWithRetries(() -> {
                        lockSailing();
                        takeSlot(id);
                        extendedManager.find(OrderRow.class, id).slots++;
                    });
                    order.status = "confirmed";
                    transactions.runRequired(() -> extendedManager.merge(order));
                }
                case "hold-sailing", "hold-order" -> {
                    try (LocalTransaction transaction = nodes.getClient("inventory").beginTransaction()) {
                        transaction.getForUpdate((operation.equals("hold-order") ? "order/" + id : "sailing/0").getBytes(UTF_8));
                        Thread.sleep(trigger ? 2500 : 0);
                    }
                }
                default -> throw new IllegalArgumentException("unknown operation " + operation);
            }
            return "OK";
        }

        @ExceptionHandler
        String reportFailure(Exception exception) {
            return "FAILED " + exception.getClass().getSimpleName() + ": " + NestedExceptionUtils.getMostSpecificCause(exception);
        }
    }

    @Bean
    DataSource createDataSource(XalogNodes registeredNodes, @Value("${orders.url}") String url) throws SQLException {
        var configuration = new AgroalDataSourceConfigurationSupplier();
        configuration.connectionPoolConfiguration().maxSize(30)
                .transactionIntegration(AgroalIntegration.createIntegration())
                .connectionFactoryConfiguration().connectionProviderClass(PGXADataSource.class).jdbcUrl(url);
        return AgroalDataSource.from(configuration);
    }

    public static void main(String[] arguments) {
        SpringApplication.run(OrdersApplication.class, arguments);
    }
}
