package io.xalog.spring;

import jakarta.persistence.CollectionTable;
import jakarta.persistence.ElementCollection;
import jakarta.persistence.Entity;
import jakarta.persistence.EntityManagerFactory;
import jakarta.persistence.FetchType;
import jakarta.persistence.Id;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.Table;
import jakarta.persistence.Version;
import java.util.List;
import java.util.Map;
import javax.sql.DataSource;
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

    /** Has a lazy association and a lazy collection. */
    @Entity(name = "Shipment")
    @Table(name = "shipments")
    static class Shipment {
        static final String SCHEMA_SQL = """
                DROP TABLE IF EXISTS shipments, labels;
                CREATE TABLE shipments (id int, version int, weight int, booking_id text);
                CREATE TABLE labels (shipment_id int, labels text);
                INSERT INTO shipments VALUES (1, 0, 0, 'booking');
                INSERT INTO labels VALUES (1, 'fragile')""";

        @Id
        int id;
        @Version
        int version;
        int weight;
        @ManyToOne(fetch = FetchType.LAZY)
        BookingRow booking;
        @ElementCollection
        @CollectionTable(name = "labels")
        List<String> labels;
    }

    @Entity(name = "Voyage")
    @Table(name = "voyages")
    static class Voyage {
        static final String SCHEMA_SQL = """
                DROP TABLE IF EXISTS voyages;
                CREATE TABLE voyages (id int, slots int, status text);
                INSERT INTO voyages VALUES (1, 0), (2, 0), (3, 0)""";

        @Id
        int id;
        int slots;
        String status;
    }

    static class SpringFactory {
        @Bean
        LocalContainerEntityManagerFactoryBean createFactoryBean(DataSource source) {
            LocalContainerEntityManagerFactoryBean bean = new LocalContainerEntityManagerFactoryBean();
            bean.setJtaDataSource(source);
            bean.setManagedTypes(PersistenceManagedTypes.of(
                    BookingRow.class.getName(), Shipment.class.getName(), Voyage.class.getName()));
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
