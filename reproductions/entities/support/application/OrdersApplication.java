package orders;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.agroal.api.AgroalDataSource;
import io.agroal.api.configuration.supplier.AgroalDataSourceConfigurationSupplier;
import io.xalog.client.LocalTransaction;
import io.xalog.client.narayana.AgroalIntegration;
import io.xalog.spring.RetryTransaction;
import io.xalog.spring.XalogNodes;
import jakarta.persistence.*;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.Instant;
import java.util.*;
import javax.sql.DataSource;
import org.hibernate.annotations.JdbcTypeCode;
import org.hibernate.annotations.UpdateTimestamp;
import org.hibernate.type.SqlTypes;
import org.postgresql.xa.PGXADataSource;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.core.NestedExceptionUtils;
import org.springframework.data.jpa.repository.JpaRepository;
import org.springframework.data.jpa.repository.Modifying;
import org.springframework.data.jpa.repository.config.EnableJpaRepositories;
import org.springframework.stereotype.Service;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.*;

/** Spring Data JPA with the documented pool. Each booking adds 1 to orders.slots and to the counter order/ID. */
@SpringBootApplication
@EnableJpaRepositories(considerNestedRepositories = true)
public class OrdersApplication {
    @Entity(name = "OrderRow")
    @Table(name = "orders")
    public static class OrderRow {
        @Id int id;
        int slots;
        String status;
        @OneToOne(mappedBy = "order") Label label;
        @OneToMany(mappedBy = "order") List<Line> lines = new ArrayList<>();
        @ElementCollection @CollectionTable(name = "tags") Set<String> tags = new HashSet<>();

        public void markBooked() {
            slots = 1;
        }

        public void addTag(String tag) {
            tags.add(tag);
        }
    }

    /** Refers lazily to its order. */
    @Entity(name = "Cart")
    public static class Cart {
        @Id int id;
        @ManyToOne(fetch = FetchType.LAZY) OrderRow order;
    }

    /** Holds the entities that the controller has loaded, like the usual bean for the current user. */
    @org.springframework.stereotype.Component
    @org.springframework.web.context.annotation.RequestScope
    public static class CurrentCart {
        private Cart cart;

        public Cart getCart() {
            return cart;
        }

        public void setCart(Cart cart) {
            this.cart = cart;
        }
    }

    @Service
    public static class Checkout {
        @Autowired CurrentCart currentCart;
        @Autowired XalogNodes nodes;
        @Autowired Orders orders;

        @RetryTransaction
        @Transactional
        public void bookCart() {
            Cart cart = currentCart.getCart();
            cart.order.markBooked();
            orders.existsById(cart.id);
            nodes.getSession("inventory").increment(("order/" + cart.id).getBytes(UTF_8), 1);
        }

        @RetryTransaction
        @Transactional
        public void tagCart() {
            Cart cart = currentCart.getCart();
            cart.order.addTag("booked");
            orders.flush();
            nodes.getSession("inventory").increment(("order/" + cart.id).getBytes(UTF_8), 1);
        }
    }

    @Entity(name = "Label")
    public static class Label {
        @Id @GeneratedValue Long id;
        @OneToOne OrderRow order;
    }

    @Entity(name = "Line")
    public static class Line {
        @Id @GeneratedValue Long id;
        @ManyToOne OrderRow order;
    }

    @Entity(name = "Parcel")
    public static class Parcel {
        @Id int id;
        String status, sender, recipient, origin, destination;
        BigDecimal weight, price;
        Instant created;
    }

    @Embeddable
    public record Address(String street, String city) {
    }

    public static class Settings implements java.io.Serializable {
        public List<String> names = new ArrayList<>(List.of("a"));
    }

    /** Has many kinds of mapping, and never changes after its insertion. */
    @Entity(name = "Customer")
    public static class Customer {
        @Id @GeneratedValue UUID id;
        @Version long version;
        @UpdateTimestamp Instant updated;
        @Embedded Address address = new Address(null, null);
        @JdbcTypeCode(SqlTypes.JSON) Settings settings = new Settings();
        @JdbcTypeCode(SqlTypes.JSON) Map<String, Object> attributes = new HashMap<>(Map.of("a", 1L));
        @Enumerated(EnumType.STRING) Thread.State state = Thread.State.NEW;
        byte[] image = {1};
        String[] aliases = {"a"};
        Date birth = new Date();
        BigDecimal credit = new BigDecimal("1.5");
        @ElementCollection(fetch = FetchType.EAGER) Map<String, String> phones = new HashMap<>(Map.of("a", "b"));
        @ElementCollection @OrderColumn List<Address> sites = new ArrayList<>(List.of(new Address("a", "b")));
        @ManyToOne(fetch = FetchType.LAZY) Customer parent;
        @OneToMany(cascade = CascadeType.ALL) @JoinColumn(name = "customer_id") List<Line> lines = new ArrayList<>(List.of(new Line()));
    }

    public interface Orders extends JpaRepository<OrderRow, Integer> {
        @Modifying(flushAutomatically = true, clearAutomatically = true)
        @org.springframework.data.jpa.repository.Query("update Parcel set status = 'booked' where id = ?1")
        void markParcel(int id);
    }

    public interface Parcels extends JpaRepository<Parcel, Integer> {
    }

    public interface Customers extends JpaRepository<Customer, UUID> {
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

        @Transactional(propagation = Propagation.REQUIRES_NEW)
        public void runNew(Runnable step) {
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
        @Autowired Orders orders;
        @Autowired Parcels parcels;
        @Autowired CurrentCart currentCart;
        @Autowired Checkout checkout;
        @Autowired Customers customers;
        @Autowired XalogNodes nodes;
        @PersistenceContext EntityManager manager;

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

        private void bookOrder(OrderRow order) {
            order.slots++;
            takeSlot(order.id);
        }

        /** Throws ConditionFailedException, because the counter is 0. */
        private void takeSoldOutSlot() {
            nodes.getSession("inventory").increment("sold-out".getBytes(UTF_8), -1, 0);
        }

        private void failTransaction() {
            getResult(() -> transactions.runRequired(this::takeSoldOutSlot));
        }

        private String getResult(Runnable step) {
            try {
                step.run();
                return "OK";
            } catch (RuntimeException failure) {
                return reportFailure(failure);
            }
        }

        private void addLabel(int id) {
            OrderRow order = findOrder(id);
            order.label = new Label();
            order.label.order = order;
            manager.persist(order.label);
        }

        /** Each operation has its trigger only if trigger is true. */
        @GetMapping("/run")
        String runOperation(String operation, int id, boolean trigger) throws Exception {
            switch (operation) {
                case "book" -> transactions.runWithRetries(() -> bookOrder(findOrder(id)));
                case "book-database-only" -> transactions.runRequired(() -> findOrder(id).slots++);
                case "book-loaded" -> {
                    OrderRow order = findOrder(id);
                    transactions.runRequired(() -> bookOrder(order));
                }
                case "book-merged" -> {
                    OrderRow order = findOrder(id);
                    failTransaction();
                    transactions.runRequired(() -> {
                        bookOrder(order);
                        orders.save(order);
                    });
                }
                case "book-inner" -> transactions.runRequired(() -> {
                    findOrder(id);
                    transactions.runNew(() -> bookOrder(findOrder(id)));
                });
                case "book-detached" -> {
                    OrderRow order = findOrder(id);
                    failTransaction();
                    transactions.runRequired(() -> bookOrder(order));
                }
                case "book-twice-after-rollback" -> {
                    OrderRow order = findOrder(id);
                    failTransaction();
                    if (trigger) {
                        transactions.runRequired(() -> bookOrder(findOrder(id)));
                    }
                    transactions.runRequired(() -> bookOrder(order));
                }
                case "book-detached-slowly" -> {
                    OrderRow order = findOrder(id);
                    failTransaction();
                    Thread.sleep(1500);
                    transactions.runRequired(() -> {
                        findOrder(id);
                        bookOrder(order);
                    });
                }
                case "book-suspended-twice" -> transactions.runReadOnly(() -> {
                    OrderRow order = findOrder(id);
                    if (trigger) {
                        transactions.runNew(() -> bookOrder(findOrder(id)));
                    }
                    transactions.runNew(() -> {
                        findOrder(id);
                        bookOrder(order);
                    });
                });
                case "book-list" -> {
                    List<String> results = new ArrayList<>();
                    List<Integer> ids = orders.findAllById(List.of(id, id + 1, id + 2, id + 3, id + 4)).stream()
                            .map(order -> order.id).sorted().toList();
                    for (int orderId : ids) {
                        results.add(getResult(() -> transactions.runRequired(() -> {
                            bookOrder(findOrder(orderId));
                            if (trigger && orderId == id) {
                                takeSoldOutSlot();
                            }
                        })));
                    }
                    return String.join("\n", results);
                }
                case "label-then-book", "tag-then-book" -> {
                    transactions.runRequired(() -> {
                        if (!trigger) {
                            findOrder(id);
                        } else if (operation.startsWith("label")) {
                            addLabel(id);
                        } else {
                            findOrder(id).tags = new HashSet<>(Set.of("fragile"));
                        }
                    });
                    failTransaction();
                    transactions.runRequired(() -> bookOrder(findOrder(id + 1)));
                }
                case "label-then-retry" -> {
                    transactions.runRequired(trigger ? () -> addLabel(id) : () -> findOrder(id));
                    transactions.runWithRetries(() -> bookOrder(findOrder(id + 1)));
                }
                case "add-line-in-inner" -> transactions.runRequired(() -> {
                    OrderRow order = findOrder(id);
                    transactions.runNew(() -> {
                        Line line = new Line();
                        line.order = order;
                        order.lines.add(line);
                        manager.persist(line);
                        bookOrder(findOrder(id));
                    });
                });
                case "merge-then-clear" -> {
                    OrderRow order = findOrder(id);
                    failTransaction();
                    transactions.runRequired(() -> {
                        bookOrder(order);
                        orders.save(order);
                        if (trigger) {
                            orders.markParcel(id);
                        }
                    });
                }
                case "book-beside-customers" -> {
                    Customer customer = new Customer();
                    customer.parent = customers.findAll().stream().findFirst().orElse(null);
                    customers.save(customer);
                    transactions.runReadOnly(() -> transactions.runNew(() -> bookOrder(findOrder(id))));
                    failTransaction();
                    transactions.runRequired(() -> bookOrder(findOrder(id)));
                }
                case "process-parcels" -> {
                    long startNanos = System.nanoTime();
                    int[] processedCount = {0};
                    String result = getResult(() -> transactions.runRequired(() -> {
                        List<Integer> ids = trigger ? parcels.findAll().stream().map(parcel -> parcel.id).toList()
                                : manager.createQuery("select id from Parcel", Integer.class).getResultList();
                        for (int parcelId : ids.subList(0, id)) {
                            transactions.runNew(() -> nodes.getSession("inventory")
                                    .increment(("parcel/" + parcelId).getBytes(UTF_8), 1));
                            processedCount[0]++;
                        }
                    }));
                    return (System.nanoTime() - startNanos) / 1_000_000 + " ms, " + processedCount[0] + " bookings, " + result;
                }
                case "book-cart" -> {
                    currentCart.setCart(manager.find(Cart.class, id));
                    checkout.bookCart();
                }
                case "tag-cart" -> {
                    findOrder(id);
                    currentCart.setCart(manager.find(Cart.class, id));
                    checkout.tagCart();
                }
                case "hold-lock" -> {
                    try (LocalTransaction transaction = nodes.getClient("inventory").beginTransaction()) {
                        transaction.getForUpdate(("order/" + id).getBytes(UTF_8));
                        Thread.sleep(3000);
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
