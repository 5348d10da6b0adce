package io.xalog.spring;

import jakarta.persistence.Entity;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.springframework.core.annotation.AnnotationUtils;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.util.ClassUtils;

/**
 * Finds the entities that outlive an attempt, and therefore forbid a retry. A rollback detaches them and keeps their
 * changes, so another attempt could repeat or drop a change. Requires spring-orm and JPA.
 */
final class EarlierEntities {
    private static final Set<String> SPRING_DATA_PAGE_NAMES = Set.of("org.springframework.data.domain.Page",
            "org.springframework.data.domain.Slice", "org.springframework.data.domain.Window");
    /** Those that had an entity when a transaction began. A rollback empties them, but the caller keeps it. */
    private static final ThreadLocal<Set<EntityManagerHolder>> USED_HOLDERS =
            ThreadLocal.withInitial(() -> Collections.newSetFromMap(new WeakHashMap<>()));
    /** Whether a suspended transaction of the thread has an entity. */
    private static final ThreadLocal<Boolean> HAS_SUSPENDED_ENTITIES = ThreadLocal.withInitial(() -> false);

    private static final class SuspensionListener implements TransactionSynchronization {
        private boolean previousValue;

        /** The other synchronizations unbind the EntityManagers. */
        @Override
        public int getOrder() {
            return HIGHEST_PRECEDENCE;
        }

        @Override
        public void suspend() {
            previousValue = HAS_SUSPENDED_ENTITIES.get();
            HAS_SUSPENDED_ENTITIES.set(mayExistInThread());
        }

        @Override
        public void resume() {
            HAS_SUSPENDED_ENTITIES.set(previousValue);
        }
    }

    private EarlierEntities() {
    }

    /** Must follow the begin of each of Spring's transactions. */
    static void watchTransaction() {
        streamHolders().filter(EarlierEntities::mayHaveEntities).forEach(USED_HOLDERS.get()::add);
        TransactionSynchronizationManager.registerSynchronization(new SuspensionListener());
    }

    /** Whether a bound or suspended EntityManager may have an entity or proxy, or had one before a rollback. */
    static boolean mayExistInThread() {
        return HAS_SUSPENDED_ENTITIES.get() || streamHolders().anyMatch(EarlierEntities::mayHaveEntities);
    }

    /** Whether an argument is or contains an entity. */
    static boolean mayExistInArguments(Object[] arguments) {
        return containsEntity(arguments, Collections.newSetFromMap(new IdentityHashMap<>()));
    }

    private static Stream<EntityManagerHolder> streamHolders() {
        return TransactionSynchronizationManager.getResourceMap().values().stream()
                .filter(EntityManagerHolder.class::isInstance).map(EntityManagerHolder.class::cast);
    }

    private static boolean mayHaveEntities(EntityManagerHolder holder) {
        return USED_HOLDERS.get().contains(holder)
                || !OptionalLibraries.HAS_HIBERNATE || !HibernateSessions.isEmpty(holder.getEntityManager());
    }

    private static boolean containsEntity(Object value, Set<Object> visitedValues) {
        if (value == null || !visitedValues.add(value)) {
            return false;
        }
        return AnnotationUtils.findAnnotation(value.getClass(), Entity.class) != null
                || OptionalLibraries.HAS_HIBERNATE && HibernateSessions.isUnloadedCollection(value)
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
        return EntityFields.streamValues(value);
    }
}
