package io.xalog.spring;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.xalog.spring.JpaConfigurations.GeneratedIdentifier;
import jakarta.persistence.CascadeType;
import jakarta.persistence.CollectionTable;
import jakarta.persistence.ElementCollection;
import jakarta.persistence.Embeddable;
import jakarta.persistence.Embedded;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.JoinTable;
import jakarta.persistence.ManyToMany;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.MapKeyColumn;
import jakarta.persistence.OneToMany;
import jakarta.persistence.Table;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.hibernate.Hibernate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.support.TransactionTemplate;

/** A change to a collection of a suspended or detached entity is written exactly once, or refused. */
class CollectionChangeTest extends EntityFixture {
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
        @ElementCollection
        @CollectionTable(name = "visits")
        Set<Visit> visits;
        @ElementCollection
        @CollectionTable(name = "discounts")
        Set<Discount> discounts;
        @ElementCollection
        @CollectionTable(name = "prices")
        @MapKeyColumn(name = "currency")
        Map<String, Integer> prices;
        @ManyToMany(cascade = CascadeType.ALL)
        @JoinTable(name = "favorites")
        Set<Item> favorites;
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
    static class Visit {
        Instant started;
    }

    @Embeddable
    record Discount(String code, int amount) {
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
    static class Item extends GeneratedIdentifier {
        @ManyToOne
        Cart cart;
    }

    @BeforeEach
    void resetTables() {
        plainTemplate.execute("""
                DROP TABLE IF EXISTS carts, items, coupons, fees, stops, notes, discounts, favorites, prices, visits;
                CREATE TABLE visits (cart_id int, started timestamptz);
                CREATE TABLE carts (id int, city text, gift_id int);
                CREATE TABLE items (id serial, cart_id int);
                CREATE TABLE coupons (cart_id int, coupons text);
                CREATE TABLE fees (cart_id int, amount int);
                CREATE TABLE stops (cart_id int, stops text);
                CREATE TABLE notes (cart_id int, notes text);
                CREATE TABLE discounts (cart_id int, code text, amount int);
                CREATE TABLE favorites (cart_id int, favorites_id int);
                CREATE TABLE prices (cart_id int, currency text, prices int);
                INSERT INTO prices VALUES (1, 'NOK', 10), (1, 'EUR', 1);
                INSERT INTO discounts VALUES (1, 'early', 5);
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
        commitWork(request, () -> request.getCurrentManager().merge(cart));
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
    void hookMayAddASavedElementToAnInverseCollection() throws Throwable {
        runCartRequest((request, cart) -> {
            assertEquals(1, cart.items.size());
            runAfterCommit(request,
                    () -> commitWork(request, () -> request.getCurrentManager().persist(cart.addItem())));
        });
        assertRowCount(2, "items");
    }

    @Test
    void knownBugInnerMergeAfterASavedElementOfItsOwnCopyIsRefused() throws Throwable {
        runCartRequest((request, cart) -> {
            assertEquals(1, cart.items.size());
            Runnable save = () -> {
                request.getCurrentManager().persist(request.getCurrentManager().find(Cart.class, 1).addItem());
                request.getCurrentManager().merge(cart);
            };
            assertThrows(AssertionError.class,
                    () -> assertDoesNotThrow(() -> runAfterCommit(request, () -> commitWork(request, save))),
                    "journal/bugs/inner-save-beside-saved-child-is-refused.md appears to be fixed");
        });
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
        runCartRequest((request, cart) -> commitWork(request, () -> {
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
        bookAfterCommit(request, () -> {
            cart.coupons.remove("first");
            cart.coupons.add("third");
            request.getCurrentManager().merge(cart);
        });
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
    void mergeOfALazilyLoadedSetInAnAfterCommitHookIsRefused() throws Throwable {
        runCartRequest((request, cart) -> assertRefused("Cart.coupons", () -> replaceCouponAfterCommit(request, cart)));
        assertCounters(sailing, 1, 0);
        assertEquals(List.of("first", "second"),
                plainTemplate.queryForList("SELECT coupons FROM coupons ORDER BY 1", String.class));
    }

    private static Cart findCart(Request request) {
        return request.getCurrentManager().find(Cart.class, 1);
    }

    private static void addElement(Cart cart, String table, int value) {
        if (table.equals("notes")) {
            cart.delivery.notes.add("note " + value);
        } else {
            Fee fee = new Fee();
            fee.amount = value;
            cart.fees.add(fee);
        }
    }

    @ParameterizedTest
    @CsvSource({"fees, Cart.fees, amount, 1;2;10;12", "notes, Cart.delivery, notes, note 10;note 12"})
    void outerFlushDoesNotDeleteAnInnerBookingsElement(
            String table, String property, String column, String expectedValues) throws Throwable {
        runCartRequest((request, cart) -> {
            commitWork(request, () -> addElement(cart, table, 10));
            assertRefused(property, () -> commitWork(request, () -> {
                addElement(cart, table, 11);
                bookSlot(request, () -> addElement(findCart(request), table, 12));
            }));
        });
        assertCounters(sailing, 0, 100);
        assertEquals(List.of(expectedValues.split(";")),
                plainTemplate.queryForList("SELECT " + column + " FROM " + table + " ORDER BY 1", String.class));
    }

    /** The first time of each pair could also be a rounded form of the second. */
    @Test
    void innerMergeAcceptsASetOfNearlyEqualTimes() throws Throwable {
        plainTemplate.update("INSERT INTO visits SELECT 1, to_timestamp(seconds) + microseconds * interval '1 us'"
                + " FROM generate_series(1, 50) seconds, generate_series(10, 11) microseconds");
        runCartRequest((request, cart) -> request.runReadOnlyTransaction(() -> {
            assertEquals(100, cart.visits.size());
            commitMerge(request, cart);
        }));
        assertRowCount(100, "visits");
    }

    /** Hibernate rewrites a set whose elements have no equals method in each flush. */
    @Test
    void innerBookingMayLoadASetThatTheOuterFlushRewrites() throws Throwable {
        plainTemplate.update("INSERT INTO fees SELECT 1, generate_series(3, 20)");
        runCartRequest((request, cart) -> commitWork(request, () -> {
            assertEquals(20, cart.fees.size());
            bookSlot(request, () -> assertEquals(20, findCart(request).fees.size()));
        }));
        assertRowCount(20, "fees");
    }

    @Test
    void bookingIsRefusedAfterAnEarlierChangeInsideAnElement() throws Throwable {
        runCartRequest((request, cart) -> {
            cart.fees.iterator().next().amount += 10;
            request.rollBackTransaction();
            assertRefused("Cart.fees", () -> bookSlot(request, () -> { }));
        });
    }

    @Test
    void bookingThatChangesALazilyLoadedSetAndItsOwnCopyIsRefused() throws Throwable {
        runCartRequest((request, cart) -> assertRefused("two instances of one " + Cart.class.getName(),
                () -> bookAfterCommit(request, () -> {
                    addElement(cart, "fees", 11);
                    addElement(findCart(request), "fees", 12);
                })));
        assertCounters(sailing, 1, 0);
        assertRowCount(2, "fees");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', value = {"coupons; 'third'; 3", "fees; 3; 3", "notes; 'other'; 1",
        "prices; 'SEK', 11; 3"}, quoteCharacter = '"')
    void innerMergeOfAnUnchangedEntityKeepsAnotherRequestsElement(String table, String values, int expectedCount)
            throws Throwable {
        runCartRequest((request, cart) -> {
            List.of(cart.coupons, cart.fees, cart.delivery.notes, cart.prices, cart.items)
                    .forEach(Hibernate::initialize);
            Runnable merge = () -> commitWork(request, () -> commitMerge(request, cart));
            merge.run();
            plainTemplate.update("INSERT INTO " + table + " VALUES (1, " + values + ")");
            // Hibernate rewrites only a map, and a set whose elements have no equals method.
            if (table.equals("prices") || table.equals("fees")) {
                assertRefused("Cart." + table, merge::run);
            } else {
                merge.run();
            }
        });
        assertRowCount(expectedCount, table);
    }

    @Test
    void detachedEntityWithANewElementOfAManyToManySetMayBeMerged() throws Throwable {
        runCartRequest((request, cart) -> {
            assertEquals(0, cart.favorites.size());
            request.rollBackTransaction();
            cart.favorites.add(new Item());
            bookSlot(request, () -> request.manager().merge(cart));
            assertRefused("Cart.favorites", () -> commitMerge(request, cart));
        });
        assertRowCount(1, "favorites");
    }

    @Test
    void entityWithASetOfRecordsMayBeMergedRepeatedly() throws Throwable {
        runCartRequest((request, cart) -> {
            assertEquals(1, cart.discounts.size());
            request.rollBackTransaction();
            for (int index = 0; index < 3; index++) {
                commitMerge(request, cart);
                request.manager().clear();
            }
        });
        assertRowCount(1, "discounts");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changeToAnElementThatAFailedTransactionHasLoadedIsRefused(boolean isSuspended) throws Throwable {
        runCartRequest((request, cart) -> {
            Runnable work = () -> cart.items.get(0).cart = null;
            if (isSuspended) {
                TransactionTemplate scope = request.createTemplate();
                scope.setPropagationBehavior(Propagation.SUPPORTS.value());
                scope.executeWithoutResult(status -> {
                    request.getCurrentManager();
                    request.rollBackTransaction(work);
                });
            } else {
                request.rollBackTransaction(work);
            }
            assertRefused("Item.cart", () -> bookSlot(request, work));
        });
        assertCounters(sailing, 1, 0);
    }
}
