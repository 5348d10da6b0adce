package io.xalog.spring;

import jakarta.persistence.Entity;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import jakarta.persistence.PersistenceException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.hibernate.Session;
import org.springframework.core.annotation.AnnotationUtils;
import org.springframework.orm.jpa.EntityManagerFactoryUtils;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * The EntityManagers that outlive a transaction, as with spring.jpa.open-in-view. Under JTA, Spring joins one only at
 * its next use, so a transaction that only changes its entities would never flush them. Requires spring-orm and JPA.
 */
final class BoundEntityManagers {
    private BoundEntityManagers() {
    }

    /** Joins each to the thread's JTA transaction, as JpaTransactionManager does when it begins one. */
    static void joinTransaction(PersistenceUnitCheck unitCheck) {
        listUnjoinedManagers().forEach((factory, manager) -> {
            if (unitCheck.isSkipped(factory)) {
                return;
            }
            if (TransactionSynchronizationManager.isActualTransactionActive()) {
                // It also clears the EntityManager after a rollback.
                EntityManagerFactoryUtils.doGetTransactionalEntityManager(factory, null, true);
            } else {
                manager.joinTransaction();
            }
        });
    }

    /**
     * Whether a call with arguments may use its caller's entities. A rollback detaches them and keeps their changes, so
     * a retry would lose or repeat those.
     */
    static boolean mayHaveEntities(Object[] arguments) {
        return Stream.of(arguments).anyMatch(BoundEntityManagers::isEntity) || listUnjoinedManagers().values().stream()
                .anyMatch(manager -> !OptionalLibraries.HAS_HIBERNATE || !isEmptySession(manager));
    }

    private static boolean isEntity(Object argument) {
        if (argument instanceof Collection<?> elements) {
            return elements.stream().anyMatch(BoundEntityManagers::isEntity);
        }
        return argument != null && AnnotationUtils.findAnnotation(argument.getClass(), Entity.class) != null;
    }

    private static boolean isEmptySession(EntityManager manager) {
        try {
            return manager.unwrap(Session.class).getStatistics().getEntityCount() == 0;
        } catch (PersistenceException otherProvider) {
            return false;
        }
    }

    /** A subclass of the holder belongs to Hibernate's native API, whose flush mode Spring sets at its own join. */
    private static Map<EntityManagerFactory, EntityManager> listUnjoinedManagers() {
        Map<EntityManagerFactory, EntityManager> managers = new HashMap<>();
        TransactionSynchronizationManager.getResourceMap().forEach((key, value) -> {
            if (key instanceof EntityManagerFactory factory && value instanceof EntityManagerHolder holder
                    && holder.getClass() == EntityManagerHolder.class && !holder.isSynchronizedWithTransaction()) {
                managers.put(factory, holder.getEntityManager());
            }
        });
        return managers;
    }
}
