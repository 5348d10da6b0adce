package io.xalog.spring;

import jakarta.persistence.EntityManager;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hibernate.HibernateException;
import org.hibernate.bytecode.enhance.spi.LazyPropertyInitializer;
import org.hibernate.collection.spi.PersistentCollection;
import org.hibernate.engine.spi.EntityEntry;
import org.hibernate.engine.spi.EntityKey;
import org.hibernate.engine.spi.SessionFactoryImplementor;
import org.hibernate.engine.spi.SessionImplementor;
import org.hibernate.persister.entity.EntityPersister;
import org.hibernate.resource.transaction.backend.jta.internal.JtaTransactionCoordinatorImpl;
import org.hibernate.type.BasicType;
import org.hibernate.type.CollectionType;
import org.hibernate.type.CompositeType;
import org.hibernate.type.Type;
import org.hibernate.type.descriptor.java.spi.FormatMapperBasedJavaType;
import org.springframework.util.ObjectUtils;

/** Reads and compares the values of a session's entities. It loads nothing and changes nothing. Requires Hibernate. */
record HibernateEntities(SessionImplementor session) implements EntityState.PersistenceContext {
    static EntityState.PersistenceContext unwrapContext(EntityManager manager) {
        return new HibernateEntities(manager.unwrap(SessionImplementor.class));
    }

    static boolean isUnloadedCollection(Object value) {
        return value instanceof PersistentCollection<?> collection && !collection.wasInitialized();
    }

    @Override
    public boolean isEmpty() {
        try {
            return ObjectUtils.isEmpty(session.getPersistenceContextInternal().getEntityHoldersByKey());
        } catch (LinkageError missingMethod) {
            // The method is internal to Hibernate, but the public entity count omits uninitialized proxies.
            return false;
        }
    }

    /** Omits read-only entities, which have no stored values, and which no transaction would write. */
    @Override
    public Supplier<List<EntityState>> captureStoredStates() {
        Map.Entry<Object, EntityEntry>[] entries = session.getPersistenceContextInternal().reentrantSafeEntityEntries();
        return () -> Stream.of(entries)
                .filter(entry -> entry.getValue().getLoadedState() != null && entry.getValue().getId() != null)
                .map(entry -> captureState(entry.getKey(), entry.getValue().getEntityKey(),
                        entry.getValue().getPersister(), entry.getValue().getLoadedState(), true))
                .toList();
    }

    /** A custom type that cannot be copied must fail only the transactions that depend on its entity's state. */
    private static EntityState captureState(
            Object entity, EntityKey key, EntityPersister persister, Object[] values, boolean isStored) {
        try {
            return new State(entity, key, persister, copyProperties(persister, values, isStored));
        } catch (RuntimeException | LinkageError failure) {
            return new EntityState.Unknown(persister.getEntityName() + ", which is unreadable (" + failure + ")");
        }
    }

    @Override
    public void completeDelayedRollback() {
        if (session.getTransactionCoordinator() instanceof JtaTransactionCoordinatorImpl coordinator) {
            try {
                coordinator.getSynchronizationCallbackCoordinator().processAnyDelayedAfterCompletion();
            } catch (HibernateException reportedRollback) {
                // Hibernate throws after the completion. The transaction's caller gets the rollback from Spring.
            }
        }
    }

    private record State(Object entity, EntityKey key, EntityPersister persister, List<Object> baseline)
            implements EntityState {
        @Override
        public String findDroppedChange(List<PersistenceContext> contexts) {
            List<Integer> indexes = listChangedIndexes(entity);
            for (PersistenceContext context : contexts) {
                if (!indexes.isEmpty() && context instanceof HibernateEntities other
                        && other.session.getFactory() == persister.getFactory()) {
                    Object copy = other.session.getPersistenceContextInternal().getEntity(key);
                    if (entity.getClass().isInstance(copy)) {
                        indexes.removeAll(listChangedIndexes(copy));
                    }
                }
            }
            return indexes.isEmpty() ? null
                    : persister.getEntityName() + "." + persister.getPropertyNames()[indexes.get(0)];
        }

        @Override
        public EntityState captureCurrentState() {
            return captureState(entity, key, persister, persister.getValues(entity), false);
        }

        private List<Integer> listChangedIndexes(Object instance) {
            List<Object> values = copyProperties(persister, persister.getValues(instance), false);
            List<Integer> indexes = new ArrayList<>();
            for (int index = 0; index < values.size(); index++) {
                if (values.get(index) != LazyPropertyInitializer.UNFETCHED_PROPERTY
                        && !Objects.equals(values.get(index), baseline.get(index))) {
                    indexes.add(index);
                }
            }
            return indexes;
        }
    }

    /** Omits the version and the synthetic back references, which only Hibernate sets. */
    private static List<Object> copyProperties(EntityPersister persister, Object[] values, boolean isStored) {
        // Hibernate 6 and 7 have different names for the direct getter.
        int versionIndex = persister.isVersioned()
                ? persister.getVersionMapping().getVersionAttribute().getStateArrayPosition() : -1;
        return IntStream.range(0, values.length).mapToObj(index ->
                index == versionIndex
                        || persister.getPropertyNames()[index].endsWith("Backref") ? null
                        : copyValue(persister.getPropertyTypes()[index], values[index], persister.getFactory(),
                                isStored)).toList();
    }

    /** Returns an immutable form that equals that of each value which the database would store in the same way. */
    private static Object copyValue(Type type, Object value, SessionFactoryImplementor factory, boolean isStored) {
        if (value == null || value == LazyPropertyInitializer.UNFETCHED_PROPERTY) {
            return value;
        }
        if (type instanceof CollectionType collectionType) {
            boolean isDirty = !(value instanceof PersistentCollection<?> collection) || collection.isDirty();
            // Hibernate's stored values include the application's own collection, with any unflushed changes.
            if (isUnloadedCollection(value) || isStored && isDirty && !value.getClass().isArray()) {
                return new CollectionValue(null, isDirty && !isStored);
            }
            return new CollectionValue(copyElements(collectionType.getElementType(factory), value, factory), isDirty);
        }
        if (type.isAssociationType()) {
            Object identifier = factory.getPersistenceUnitUtil().getIdentifier(value);
            return identifier == null ? value : identifier;
        }
        if (type instanceof CompositeType composite) {
            Object[] values = composite.getPropertyValues(value);
            return IntStream.range(0, composite.getSubtypes().length)
                    .mapToObj(index -> copyValue(composite.getSubtypes()[index], values[index], factory, isStored))
                    .toList();
        }
        return new BasicValue(type, type.deepCopy(value, factory));
    }

    private static List<?> copyElements(Type type, Object collection, SessionFactoryImplementor factory) {
        if (collection instanceof Map<?, ?> map) {
            return map.entrySet().stream()
                    .map(entry -> Arrays.asList(entry.getKey(), copyValue(type, entry.getValue(), factory, false)))
                    .toList();
        }
        Object[] elements = collection instanceof Collection<?> values ? values.toArray()
                : ObjectUtils.toObjectArray(collection);
        return Stream.of(elements).map(element -> copyValue(type, element, factory, false)).toList();
    }

    private record BasicValue(Type type, Object value) {
        @Override
        public boolean equals(Object other) {
            return other instanceof BasicValue basic && (type.isEqual(value, basic.value)
                    || Objects.deepEquals(convertToColumnValue(), basic.convertToColumnValue()));
        }

        /** The class of a converted or JSON property often has no equals method. */
        private Object convertToColumnValue() {
            if (!(type instanceof BasicType<?> basic)) {
                return value;
            }
            if (basic.getValueConverter() != null) {
                return basic.convertToRelationalValue(value);
            }
            return basic.getJavaTypeDescriptor() instanceof FormatMapperBasedJavaType<?> format
                    ? formatValue(format) : value;
        }

        private <T> String formatValue(FormatMapperBasedJavaType<T> format) {
            return format.toString(format.getJavaTypeClass().cast(value));
        }

        @Override
        public int hashCode() {
            return 0;
        }
    }

    /** elements is null if they are unknown. Loading them is no change. */
    private record CollectionValue(List<?> elements, boolean isDirty) {
        @Override
        public boolean equals(Object other) {
            return other instanceof CollectionValue value && (elements == null || value.elements == null
                    ? isDirty == value.isDirty : elements.equals(value.elements));
        }

        @Override
        public int hashCode() {
            return 0;
        }
    }
}
