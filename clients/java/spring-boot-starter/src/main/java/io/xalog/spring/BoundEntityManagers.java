package io.xalog.spring;

import jakarta.persistence.Entity;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.core.annotation.AnnotationUtils;
import org.springframework.orm.jpa.EntityManagerFactoryUtils;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.transaction.TransactionExecution;
import org.springframework.transaction.support.DefaultTransactionStatus;
import org.springframework.transaction.support.ResourceHolderSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.util.ClassUtils;

/**
 * The EntityManagers that outlive a transaction, as with spring.jpa.open-in-view. Under JTA, Spring joins one only at
 * its next use, so a transaction that only changes its entities would never flush them. Requires spring-orm and JPA.
 */
final class BoundEntityManagers {
    private static final Set<String> SPRING_DATA_PAGE_NAMES = Set.of("org.springframework.data.domain.Page",
            "org.springframework.data.domain.Slice", "org.springframework.data.domain.Window");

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

    /** Those of the thread, except for skipped factories. */
    static List<EntityManagerHolder> listHolders(PersistenceUnitCheck unitCheck) {
        return TransactionSynchronizationManager.getResourceMap().entrySet().stream()
                .filter(entry -> isCheckedHolder(entry.getKey(), entry.getValue(), unitCheck))
                .map(entry -> (EntityManagerHolder) entry.getValue()).toList();
    }

    /** Those that Spring suspended when it began transaction, which may be null. Spring has no getter for them. */
    static List<EntityManagerHolder> listSuspendedHolders(
            TransactionExecution transaction, PersistenceUnitCheck unitCheck) {
        if (!(transaction instanceof DefaultTransactionStatus status) || status.getSuspendedResources() == null
                || !(new DirectFieldAccessor(status.getSuspendedResources())
                        .getPropertyValue("suspendedSynchronizations") instanceof List<?> synchronizations)) {
            return List.of();
        }
        return synchronizations.stream().filter(ResourceHolderSynchronization.class::isInstance)
                .map(DirectFieldAccessor::new)
                .filter(fields -> isCheckedHolder(
                        fields.getPropertyValue("resourceKey"), fields.getPropertyValue("resourceHolder"), unitCheck))
                .map(fields -> (EntityManagerHolder) fields.getPropertyValue("resourceHolder")).toList();
    }

    private static boolean isCheckedHolder(Object key, Object value, PersistenceUnitCheck unitCheck) {
        return key instanceof EntityManagerFactory && value.getClass() == EntityManagerHolder.class
                && !unitCheck.isSkipped(key);
    }

    /** Those of the thread, including those of skipped factories. */
    static List<EntityManagerHolder> listAllHolders() {
        return TransactionSynchronizationManager.getResourceMap().values().stream()
                .filter(EntityManagerHolder.class::isInstance).map(EntityManagerHolder.class::cast).toList();
    }

    /** Whether an argument is or contains an entity. A rollback keeps its changes, so a retry would repeat those. */
    static boolean mayHaveEntities(Object[] arguments) {
        return containsEntity(arguments, Collections.newSetFromMap(new IdentityHashMap<>()));
    }

    private static boolean containsEntity(Object value, Set<Object> visitedValues) {
        if (value == null || !visitedValues.add(value)) {
            return false;
        }
        return AnnotationUtils.findAnnotation(value.getClass(), Entity.class) != null
                || OptionalLibraries.HAS_HIBERNATE && HibernateEntities.isUnloadedCollection(value)
                || streamElements(value).anyMatch(element -> containsEntity(element, visitedValues));
    }

    /** Any other Iterable may be infinite, or readable only once. */
    private static Stream<?> streamElements(Object value) {
        if (value instanceof Collection<?> elements) {
            return elements.stream();
        }
        if (value instanceof Object[] elements) {
            return Stream.of(elements);
        }
        if (value instanceof Optional<?> optional) {
            return optional.stream();
        }
        if (value instanceof Map<?, ?> map) {
            return Stream.concat(map.keySet().stream(), map.values().stream());
        }
        if (value instanceof Iterable<?> elements && ClassUtils.getAllInterfacesAsSet(value).stream()
                .anyMatch(type -> SPRING_DATA_PAGE_NAMES.contains(type.getName()))) {
            return StreamSupport.stream(elements.spliterator(), false);
        }
        return Stream.empty();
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
