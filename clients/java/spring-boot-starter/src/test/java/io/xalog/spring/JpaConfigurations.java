package io.xalog.spring;

import jakarta.persistence.Entity;
import jakarta.persistence.EntityManagerFactory;
import jakarta.persistence.Id;
import jakarta.persistence.Table;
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

    static class SpringFactory {
        @Bean
        LocalContainerEntityManagerFactoryBean createFactoryBean(DataSource source) {
            LocalContainerEntityManagerFactoryBean bean = new LocalContainerEntityManagerFactoryBean();
            bean.setJtaDataSource(source);
            bean.setManagedTypes(PersistenceManagedTypes.of(BookingRow.class.getName()));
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
