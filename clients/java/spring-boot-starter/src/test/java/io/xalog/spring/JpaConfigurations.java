package io.xalog.spring;

import jakarta.persistence.AttributeConverter;
import jakarta.persistence.CascadeType;
import jakarta.persistence.CollectionTable;
import jakarta.persistence.Column;
import jakarta.persistence.Convert;
import jakarta.persistence.ElementCollection;
import jakarta.persistence.Embeddable;
import jakarta.persistence.Embedded;
import jakarta.persistence.Entity;
import jakarta.persistence.EntityManagerFactory;
import jakarta.persistence.FetchType;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.Inheritance;
import jakarta.persistence.InheritanceType;
import jakarta.persistence.JoinTable;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.MappedSuperclass;
import jakarta.persistence.OneToMany;
import jakarta.persistence.OneToOne;
import jakarta.persistence.PreUpdate;
import jakarta.persistence.SecondaryTable;
import jakarta.persistence.Table;
import jakarta.persistence.Version;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.sql.DataSource;
import org.hibernate.annotations.ColumnTransformer;
import org.hibernate.annotations.DynamicUpdate;
import org.hibernate.annotations.Immutable;
import org.hibernate.annotations.SQLDelete;
import org.hibernate.annotations.UpdateTimestamp;
import org.springframework.context.annotation.Bean;
import org.springframework.orm.jpa.LocalContainerEntityManagerFactoryBean;
import org.springframework.orm.jpa.persistenceunit.PersistenceManagedTypes;
import org.springframework.orm.jpa.vendor.HibernateJpaVendorAdapter;

/** The ways in which an application can define Hibernate's factory. */
final class JpaConfigurations {
    private JpaConfigurations() {
    }

    @Entity
    @Table(name = "bookings")
    static class BookingRow {
        @Id
        private String id = "booking";
        private String status;

        Void markBooked() {
            status = "booked";
            return null;
        }
    }

    @Embeddable
    static class Address {
        String city;
    }

    /** StringBuilder has no equals method, so no copy equals its original. */
    static class NoteConverter implements AttributeConverter<StringBuilder, String> {
        @Override
        public String convertToDatabaseColumn(StringBuilder note) {
            return note.toString();
        }

        @Override
        public StringBuilder convertToEntityAttribute(String text) {
            return new StringBuilder(text);
        }
    }

    /** Has each kind of property. */
    @Entity(name = "Shipment")
    @Table(name = "shipments")
    static class Shipment {
        static final String SCHEMA_SQL = """
                DROP TABLE IF EXISTS shipments, labels;
                CREATE TABLE shipments (id int, version int, weight int, seal bytea, city text, booking_id text,
                    note text);
                CREATE TABLE labels (shipment_id int, labels text);
                INSERT INTO shipments VALUES (1, 0, 0, 'a', 'Oslo', 'booking', 'dry');
                INSERT INTO labels VALUES (1, 'fragile')""";

        @Id
        int id;
        @Version
        int version;
        int weight;
        byte[] seal;
        @Convert(converter = NoteConverter.class)
        StringBuilder note;
        @Embedded
        Address address;
        @ManyToOne(fetch = FetchType.LAZY)
        BookingRow booking;
        @ElementCollection
        @CollectionTable(name = "labels")
        List<String> labels;
    }

    /** Has the inverse side of each association. */
    @Entity(name = "Voyage")
    @Table(name = "voyages")
    static class Voyage {
        static final String SCHEMA_SQL = """
                DROP TABLE IF EXISTS voyages, documents;
                CREATE TABLE voyages (id int, slots int, status text);
                CREATE TABLE documents (id int, manifested_id int, permitted_id int, billed_id int);
                INSERT INTO voyages VALUES (1, 0), (2, 0), (3, 0)""";

        @Id
        int id;
        int slots;
        String status;
        @OneToOne(mappedBy = "manifested")
        Document manifest;
        @OneToOne(mappedBy = "permitted", cascade = CascadeType.ALL)
        Document permit;
        @OneToMany(mappedBy = "billed")
        List<Document> bills;
    }

    @Entity(name = "Document")
    @Table(name = "documents")
    static class Document {
        @Id
        int id;
        @OneToOne
        Voyage manifested;
        @OneToOne
        Voyage permitted;
        @ManyToOne
        Voyage billed;
    }

    /** Hibernate keeps no stored values for it. */
    @Entity(name = "Season")
    @Table(name = "seasons")
    @Immutable
    static class Season {
        static final String SCHEMA_SQL = """
                DROP TABLE IF EXISTS seasons, season_voyages;
                CREATE TABLE seasons AS SELECT 1 AS id;
                CREATE TABLE season_voyages AS SELECT 1 AS season_id, 1 AS voyages_id""";

        @Id
        int id;
        @OneToMany
        @JoinTable(name = "season_voyages")
        List<Voyage> voyages;
    }

    /** Has a property that each update sets, as with auditing. */
    @Entity(name = "Invoice")
    @Table(name = "invoices")
    @DynamicUpdate
    static class Invoice {
        static final String SCHEMA_SQL = """
                DROP TABLE IF EXISTS invoices, notes;
                CREATE TABLE invoices (id int, amount int, status text, modification bigint, price numeric(9, 2),
                    issued timestamptz(3));
                CREATE TABLE notes (invoice_id int, notes text);
                INSERT INTO invoices VALUES (1, 0, 'new', 0)""";

        @Id
        int id;
        int amount;
        String status;
        long modification;
        BigDecimal price;
        Instant issued;
        @ElementCollection
        @CollectionTable(name = "notes")
        List<String> notes;

        @PreUpdate
        void recordModification() {
            modification = System.nanoTime();
        }
    }

    @Embeddable
    static class Audit {
        long modification;
        String approver;
    }

    /** Has both kinds of modification time, and a soft deletion. */
    @Entity(name = "Ticket")
    @Table(name = "tickets")
    @SQLDelete(sql = "UPDATE tickets SET deleted = true WHERE id = ?")
    static class Ticket {
        static final String SCHEMA_SQL = """
                DROP TABLE IF EXISTS tickets;
                CREATE TABLE tickets (id int, slots int, updated timestamptz, modification bigint, deleted boolean,
                    approver text, payload jsonb, email text);
                INSERT INTO tickets VALUES (1, 0, now(), NULL, false), (2, 0, now(), 0, false)""";

        @Id
        int id;
        int slots;
        @UpdateTimestamp
        Instant updated;
        /** Hibernate's JSON type has the same write expression, but needs a JSON library. */
        @ColumnTransformer(write = "cast(? as jsonb)")
        String payload;
        @ColumnTransformer(write = "lower(?)")
        String email;
        @Embedded
        Audit audit;

        @PreUpdate
        void recordModification() {
            if (audit != null) {
                audit.modification = System.nanoTime();
            }
        }
    }

    @Entity(name = "Payment")
    @Table(name = "payments")
    @Inheritance(strategy = InheritanceType.JOINED)
    static class Payment {
        static final String SCHEMA_SQL = """
                DROP TABLE IF EXISTS payments, card_payments, receipts;
                CREATE TABLE payments (id int, amount int, ports text[], voyage_id int);
                CREATE TABLE card_payments (id int, fee int, tax int);
                CREATE TABLE receipts (id int, copies int);
                INSERT INTO payments VALUES (1, 0, '{Oslo}');
                INSERT INTO card_payments VALUES (1, 0, 0);
                INSERT INTO receipts VALUES (1, 0)""";

        @Id
        int id;
        int amount;
        List<String> ports;
        @ManyToOne
        Voyage voyage;
    }

    @Entity(name = "CardPayment")
    @Table(name = "card_payments")
    @SecondaryTable(name = "receipts")
    static class CardPayment extends Payment {
        int fee;
        int tax;
        @Column(table = "receipts")
        int copies;
    }

    /** Has a lazy inverse collection that cascades, and a set of values. */
    @Entity(name = "Route")
    @Table(name = "routes")
    static class Route {
        static final String SCHEMA_SQL = """
                DROP TABLE IF EXISTS routes, legs, tags;
                CREATE TABLE routes (id int);
                CREATE TABLE legs (id serial, route_id int, distance int);
                CREATE TABLE tags (route_id int, tags text);
                INSERT INTO routes VALUES (1);
                INSERT INTO legs (route_id, distance) VALUES (1, 5);
                INSERT INTO tags VALUES (1, 'open'), (1, 'direct')""";

        @Id
        int id;
        @OneToMany(mappedBy = "route", cascade = CascadeType.ALL, orphanRemoval = true)
        List<Leg> legs;
        @ElementCollection
        @CollectionTable(name = "tags")
        Set<String> tags;
    }

    @MappedSuperclass
    static class GeneratedIdentifier {
        @Id
        @GeneratedValue(strategy = GenerationType.IDENTITY)
        Integer id;
    }

    @Entity(name = "Leg")
    @Table(name = "legs")
    static class Leg extends GeneratedIdentifier {
        @ManyToOne
        Route route;
        int distance;
    }

    static class SpringFactory {
        @Bean
        LocalContainerEntityManagerFactoryBean createFactoryBean(DataSource source) {
            LocalContainerEntityManagerFactoryBean bean = new LocalContainerEntityManagerFactoryBean();
            bean.setJtaDataSource(source);
            bean.setManagedTypes(PersistenceManagedTypes.of(BookingRow.class.getName(), Shipment.class.getName(),
                    Voyage.class.getName(), Document.class.getName(), Invoice.class.getName(), Ticket.class.getName(),
                    Payment.class.getName(), CardPayment.class.getName(), Route.class.getName(), Leg.class.getName(),
                    CollectionChangeTest.Cart.class.getName(), CollectionChangeTest.Item.class.getName(),
                    Season.class.getName()));
            bean.setJpaVendorAdapter(new HibernateJpaVendorAdapter());
            bean.setJpaPropertyMap(Map.of("hibernate.transaction.jta.platform", "JBossTS"));
            return bean;
        }
    }

    static class NativeFactory {
        @Bean
        EntityManagerFactory createFactory(DataSource source) {
            LocalContainerEntityManagerFactoryBean bean = new SpringFactory().createFactoryBean(source);
            bean.afterPropertiesSet();
            return bean.getNativeEntityManagerFactory();
        }
    }

    /** Its factory is no bean. */
    static class PrivateFactory implements AutoCloseable {
        private final EntityManagerFactory factory;

        PrivateFactory(DataSource source) {
            factory = new NativeFactory().createFactory(source);
        }

        EntityManagerFactory getFactory() {
            return factory;
        }

        @Override
        public void close() {
            factory.close();
        }
    }
}
