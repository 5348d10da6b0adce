package io.xalog.spring;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.xalog.spring.XalogAutoConfigurationTest.ManagedPool;
import jakarta.persistence.CascadeType;
import jakarta.persistence.CollectionTable;
import jakarta.persistence.ElementCollection;
import jakarta.persistence.Embeddable;
import jakarta.persistence.Embedded;
import jakarta.persistence.Entity;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.OneToMany;
import jakarta.persistence.Table;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.orm.jpa.LocalContainerEntityManagerFactoryBean;
import org.springframework.orm.jpa.persistenceunit.PersistenceManagedTypes;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** A change to a collection of a suspended or detached entity is written exactly once, or refused. */
class CollectionChangeTest extends DatabaseFixture {
    private ConfigurableApplicationContext jpaContext;

    @Entity(name = "Cart")
    @Table(name = "carts")
    static class Cart {
        @Id
        int id;
        @OneToMany(mappedBy = "cart", cascade = CascadeType.ALL)
        List<Item> items;
        @ElementCollection
        @CollectionTable(name = "coupons")
        Set<String> coupons;
        @ElementCollection
        @CollectionTable(name = "fees")
        Set<Fee> fees;
        @Embedded
        Delivery delivery;

        Item addItem() {
            Item item = new Item();
            item.cart = this;
            items.add(item);
            return item;
        }
    }

    @Embeddable
    static class Fee {
        int amount;
    }

    @Embeddable
    static class Delivery {
        String city;
        @ManyToOne(cascade = CascadeType.ALL)
        Item gift;
        @ElementCollection
        @CollectionTable(name = "stops")
        Set<String> stops;
        @ElementCollection
        @CollectionTable(name = "notes")
        List<String> notes;
    }

    @Entity(name = "Item")
    @Table(name = "items")
    static class Item {
        @Id
        @GeneratedValue(strategy = GenerationType.IDENTITY)
        Integer id;
        @ManyToOne
        Cart cart;
    }

    static class CartFactory {
        @Bean
        LocalContainerEntityManagerFactoryBean createFactoryBean(DataSource source) {
            LocalContainerEntityManagerFactoryBean bean =
                    new JpaConfigurations.SpringFactory().createFactoryBean(source);
            bean.setManagedTypes(PersistenceManagedTypes.of(Cart.class.getName(), Item.class.getName()));
            return bean;
        }
    }

    @BeforeAll
    void startJpaContext() {
        jpaContext = startContext(Map.of(), ManagedPool.class, CartFactory.class);
    }

    @AfterAll
    void stopJpaContext() {
        jpaContext.close();
    }

    @BeforeEach
    void resetTables() {
        plainTemplate.execute("""
                DROP TABLE IF EXISTS carts, items, coupons, fees, stops, notes;
                CREATE TABLE carts (id int, city text, gift_id int);
                CREATE TABLE items (id serial, cart_id int);
                CREATE TABLE coupons (cart_id int, coupons text);
                CREATE TABLE fees (cart_id int, amount int);
                CREATE TABLE stops (cart_id int, stops text);
                CREATE TABLE notes (cart_id int, notes text);
                INSERT INTO carts VALUES (1, 'Oslo');
                INSERT INTO items (cart_id) VALUES (1);
                INSERT INTO coupons VALUES (1, 'first'), (1, 'second');
                INSERT INTO fees VALUES (1, 1), (1, 2);
                INSERT INTO stops VALUES (1, 'Kiel')""");
    }

    private void runCartRequest(BiConsumer<Request, Cart> controller) throws Throwable {
        runRequest(jpaContext,
                manager -> controller.accept(new Request(jpaContext, manager), manager.find(Cart.class, 1)));
    }

    private static void commitMerge(Request request, Cart cart) {
        EntityFixture.commitWork(request, () -> request.getCurrentManager().merge(cart));
    }

    private void assertRowCount(int expectedCount, String table) {
        assertEquals(expectedCount, plainTemplate.queryForObject("SELECT count(*) FROM " + table, Integer.class));
    }

    @ParameterizedTest
    @CsvSource({"items, items, 2", "coupons, coupons, 2", "fees, fees, 2", "delivery.stops, stops, 2",
        "delivery.gift, items, 2"})
    void secondMergeOfASuspendedEntityIsRefused(String path, String table, int expectedCount) throws Throwable {
        runCartRequest((request, cart) -> request.runReadOnlyTransaction(() -> {
            switch (path) {
                case "items" -> cart.addItem();
                case "coupons" -> {
                    cart.coupons.remove("first");
                    cart.coupons.add("third");
                }
                case "fees" -> cart.fees.iterator().next().amount += 10;
                case "delivery.stops" -> cart.delivery.stops.add("Riga");
                default -> cart.delivery.gift = new Item();
            }
            bookSlot(request, () -> request.getCurrentManager().merge(cart));
            assertRefused("new elements of " + Cart.class.getName() + "." + path, () -> commitMerge(request, cart));
        }));
        assertRowCount(expectedCount, table);
    }

    @Test
    void secondMergeOfADetachedEntityWithAQueuedAdditionIsRefused() throws Throwable {
        runCartRequest((request, cart) -> {
            request.runReadOnlyTransaction(() -> bookSlot(request, () -> {
                cart.addItem();
                request.getCurrentManager().merge(cart);
            }));
            request.rollBackTransaction();
            assertRefused("Cart.items", () -> commitMerge(request, cart));
        });
        assertRowCount(2, "items");
    }

    @Test
    void secondMergeOfAQueuedAdditionInOneTransactionIsRefused() throws Throwable {
        runCartRequest((request, cart) -> request.runReadOnlyTransaction(
                () -> assertRefused("Cart.items", () -> bookSlot(request, () -> {
                    cart.addItem();
                    request.getCurrentManager().merge(cart);
                    request.getCurrentManager().merge(cart);
                }))));
        assertRowCount(1, "items");
    }

    @Test
    void oneMergeMayReachANewEntityThroughTwoProperties() throws Throwable {
        runCartRequest((request, cart) -> request.runReadOnlyTransaction(() -> {
            cart.delivery.gift = cart.addItem();
            commitMerge(request, cart);
        }));
        assertRowCount(2, "items");
    }

    @Test
    void entityWithoutNewElementsMayBeMergedTwice() throws Throwable {
        runCartRequest((request, cart) -> request.runReadOnlyTransaction(() -> {
            assertEquals(4, cart.items.size() + cart.fees.size() + cart.delivery.stops.size());
            cart.coupons.remove("first");
            commitMerge(request, cart);
            commitMerge(request, cart);
        }));
        assertRowCount(1, "coupons");
        assertRowCount(2, "fees");
    }

    @ParameterizedTest
    @ValueSource(strings = {"add", "add and load", "assign identifier and load", "load and add", "remove"})
    void innerChangeAfterAQueuedAdditionIsRefused(String change) throws Throwable {
        runCartRequest((request, cart) -> request.rollBackTransaction(() -> {
            cart.addItem();
            assertRefused("Cart.items", () -> bookSlot(request, () -> {
                if (change.startsWith("load")) {
                    assertEquals(2, cart.items.size());
                }
                if (change.equals("remove")) {
                    cart.items.remove(0);
                } else {
                    cart.addItem().id = change.startsWith("assign") ? Integer.valueOf(100) : null;
                }
                if (change.endsWith("load")) {
                    assertEquals(3, cart.items.size());
                }
            }));
        }));
        assertCounters(sailing, 1, 0);
        assertRowCount(1, "items");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void innerBookingMayFollowAQueuedAddition(boolean loadsItems) throws Throwable {
        runCartRequest((request, cart) -> EntityFixture.commitWork(request, () -> {
            cart.addItem();
            bookSlot(request, () -> {
                if (loadsItems) {
                    assertEquals(2, cart.items.size());
                }
            });
        }));
        assertCounters(sailing, 0, 100);
        assertRowCount(2, "items");
    }

    /** Replaces an element of cart.coupons and merges cart once, in a REQUIRES_NEW booking of an afterCommit hook. */
    private void replaceCouponAfterCommit(Request request, Cart cart) {
        request.createTemplate().executeWithoutResult(status ->
                TransactionSynchronizationManager.registerSynchronization(new TransactionSynchronization() {
                    @Override
                    public void afterCommit() {
                        bookSlot(request, () -> {
                            cart.coupons.remove("first");
                            cart.coupons.add("third");
                            request.getCurrentManager().merge(cart);
                        });
                    }
                }));
    }

    @Test
    void mergeInAnAfterCommitHookInsertsAnElementOfALoadedSetOnce() throws Throwable {
        runCartRequest((request, cart) -> {
            assertEquals(2, cart.coupons.size());
            replaceCouponAfterCommit(request, cart);
        });
        assertCounters(sailing, 0, 100);
        assertRowCount(2, "coupons");
    }

    @Test
    void knownBugMergeInAnAfterCommitHookInsertsAnElementOfALazySetOnce() throws Throwable {
        runCartRequest(this::replaceCouponAfterCommit);
        assertCounters(sailing, 0, 100);
        List<String> coupons = plainTemplate.queryForList("SELECT coupons FROM coupons ORDER BY 1", String.class);
        assertThrows(AssertionError.class, () -> assertEquals(List.of("second", "third"), coupons),
                "journal/bugs/lazy-load-makes-one-merge-insert-twice.md appears to be fixed");
    }

    private static void addNote(Request request, String note) {
        request.getCurrentManager().find(Cart.class, 1).delivery.notes.add(note);
    }

    @Test
    void knownBugOuterFlushKeepsAnInnerBookingsElementOfAnEmbeddedList() throws Throwable {
        runCartRequest((request, cart) -> {
            request.createTemplate().executeWithoutResult(status -> addNote(request, "first"));
            request.createTemplate().executeWithoutResult(status -> {
                addNote(request, "outer");
                jpaContext.getBean(XalogNodes.class).getSession("inventory").increment(new byte[] {1}, 1);
                bookSlot(request, () -> addNote(request, "inner"));
            });
        });
        assertCounters(sailing, 0, 100);
        List<String> notes = plainTemplate.queryForList("SELECT notes FROM notes ORDER BY 1", String.class);
        assertThrows(AssertionError.class, () -> assertEquals(List.of("first", "inner", "outer"), notes),
                "journal/bugs/outer-flush-undoes-embedded-collection.md appears to be fixed");
    }
}
