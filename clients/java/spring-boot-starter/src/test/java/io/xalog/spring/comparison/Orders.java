package io.xalog.spring.comparison;

import jakarta.persistence.CascadeType;
import jakarta.persistence.CollectionTable;
import jakarta.persistence.ElementCollection;
import jakarta.persistence.Entity;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.JoinColumn;
import jakarta.persistence.MappedSuperclass;
import jakarta.persistence.OneToMany;
import jakarta.persistence.Table;
import jakarta.persistence.Version;
import java.util.List;

/** The entities of a {@link Program}. */
final class Orders {
    static final String SCHEMA_SQL = """
            CREATE TABLE orders (id int PRIMARY KEY, booked int DEFAULT 0, version int DEFAULT 0);
            CREATE TABLE notes (order_id int, notes text);
            CREATE TABLE items (id serial PRIMARY KEY, order_id int, amount int);
            CREATE TABLE slots (order_id int)""";

    private Orders() {
    }

    @MappedSuperclass
    abstract static class Order {
        @Id
        int id;
        int booked;
        @ElementCollection
        @CollectionTable(name = "notes", joinColumns = @JoinColumn(name = "order_id"))
        List<String> notes;
        @OneToMany(cascade = CascadeType.ALL)
        @JoinColumn(name = "order_id")
        List<Item> items;
    }

    @Entity(name = "PlainOrder")
    @Table(name = "orders")
    static class PlainOrder extends Order {
    }

    @Entity(name = "VersionedOrder")
    @Table(name = "orders")
    static class VersionedOrder extends Order {
        @Version
        int version;
    }

    @Entity(name = "Item")
    @Table(name = "items")
    static class Item {
        @Id
        @GeneratedValue(strategy = GenerationType.IDENTITY)
        Integer id;
        int amount = 1;
    }
}
