package io.xalog.spring;

import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.sql.DataSource;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.orm.jpa.EntityManagerFactoryInfo;
import org.springframework.util.Assert;

/** Refuses an EntityManagerFactory whose entities would be written outside the JTA transactions. Requires JPA. */
final class PersistenceUnitCheck {
    private final Set<EntityManagerFactory> skippedFactories = ConcurrentHashMap.newKeySet();
    private volatile boolean hasCheckedFactory;

    /** Requires that sourceCheck has seen the DataSource beans. */
    void checkBeans(ListableBeanFactory beans, DataSourceCheck sourceCheck) {
        DataSourceCheck.visitBeans(beans, EntityManagerFactory.class, (name, supplier) -> {
            EntityManagerFactory factory = DataSourceCheck.findIfAvailable(supplier);
            if (factory == null) {
                return;
            }
            DataSource source = factory instanceof EntityManagerFactoryInfo info ? info.getDataSource() : null;
            if (sourceCheck.checkOwner(name, source)) {
                skippedFactories.add(factory);
                return;
            }
            boolean isJoined = sourceCheck.callProbe(() -> joinsTransaction(factory));
            Assert.state(isJoined, () -> "the EntityManagerFactory " + name + " does not join JTA transactions, as"
                    + " with a RESOURCE_LOCAL unit; call jta(true) on its builder or setJtaDataSource on its bean, or "
                    + DataSourceCheck.SKIP_ADVICE);
            hasCheckedFactory = true;
        });
    }

    private static EntityManagerFactory findNativeFactory(EntityManagerFactory factory) {
        return factory instanceof EntityManagerFactoryInfo info ? info.getNativeEntityManagerFactory() : factory;
    }

    /** Unlike the unit's type, a trial also shows a provider that has not found the manager. */
    private static boolean joinsTransaction(EntityManagerFactory factory) {
        EntityManagerFactoryInfo info = factory instanceof EntityManagerFactoryInfo proxy ? proxy : null;
        try (EntityManager manager = findNativeFactory(factory).createEntityManager()) {
            return manager.isJoinedToTransaction();
        } catch (RuntimeException failure) {
            // A factory for several tenants creates no EntityManager without a current one.
            if (info == null || info.getPersistenceUnitInfo() == null) {
                throw failure;
            }
            return info.getPersistenceUnitInfo().getTransactionType().name().equals("JTA");
        }
    }

    boolean hasCheckedFactory() {
        return hasCheckedFactory;
    }

    boolean isSkipped(Object factory) {
        return skippedFactories.contains(factory);
    }
}
