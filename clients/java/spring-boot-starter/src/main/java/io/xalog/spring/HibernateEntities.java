package io.xalog.spring;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.xalog.spring.EntityActivity.Row;
import jakarta.persistence.EntityManager;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hibernate.Hibernate;
import org.hibernate.HibernateException;
import org.hibernate.SessionEventListener;
import org.hibernate.bytecode.enhance.spi.LazyPropertyInitializer;
import org.hibernate.collection.spi.AbstractPersistentCollection;
import org.hibernate.collection.spi.PersistentCollection;
import org.hibernate.engine.spi.CascadeStyle;
import org.hibernate.engine.spi.CascadingActions;
import org.hibernate.engine.spi.EntityEntry;
import org.hibernate.engine.spi.SessionFactoryImplementor;
import org.hibernate.engine.spi.SessionImplementor;
import org.hibernate.engine.spi.Status;
import org.hibernate.metamodel.mapping.BasicValuedModelPart;
import org.hibernate.persister.collection.CollectionPersister;
import org.hibernate.persister.entity.EntityPersister;
import org.hibernate.proxy.HibernateProxy;
import org.hibernate.resource.transaction.backend.jta.internal.JtaTransactionCoordinatorImpl;
import org.hibernate.type.BasicType;
import org.hibernate.type.CollectionType;
import org.hibernate.type.ComponentType;
import org.hibernate.type.CompositeType;
import org.hibernate.type.Type;
import org.hibernate.type.descriptor.java.spi.FormatMapperBasedJavaType;
import org.springframework.orm.jpa.EntityManagerProxy;
import org.springframework.util.Assert;
import org.springframework.util.ObjectUtils;

/** Reads and compares the values of a session's entities. It loads nothing. Requires Hibernate. */
record HibernateEntities(SessionImplementor session) implements EntityState.PersistenceContext {
    private static final Set<Class<?>> EXACT_TYPES = Set.of(Boolean.class, Byte.class, Short.class, Integer.class,
            Long.class, BigInteger.class, BigDecimal.class, String.class, UUID.class, LocalDate.class);

    /**
     * Throws IllegalStateException if manager is closed and will not flush. Hibernate's unwrap is no pure query: in
     * a closed session that waits for its transaction, it marks the session for rollback, which cancels its flush.
     */
    static EntityState.PersistenceContext unwrapContext(EntityManager manager) {
        EntityManager target = manager;
        while (target instanceof EntityManagerProxy proxy) {
            target = proxy.getTargetEntityManager();
        }
        SessionImplementor session = target instanceof SessionImplementor implementor ? implementor
                : target.unwrap(SessionImplementor.class);
        Assert.state(session.isOpenOrWaitingForAutoClose(), "the EntityManager is closed");
        HibernateEvents.installListener(session.getFactory());
        return new HibernateEntities(session);
    }

    static boolean isUnloadedCollection(Object value) {
        return value instanceof PersistentCollection<?> collection && !collection.wasInitialized();
    }

    /** value is a collection, a map or an array. An unloaded collection has only its queued additions. */
    static Collection<?> listLoadedElements(Object value) {
        if (isUnloadedCollection(value)) {
            return Streams.stream(((PersistentCollection<?>) value).queuedAdditionIterator()).filter(Objects::nonNull)
                    .toList();
        }
        return value instanceof Map<?, ?> map ? map.values()
                : value instanceof Collection<?> elements ? elements
                : ObjectUtils.isArray(value) ? Arrays.asList(ObjectUtils.toObjectArray(value)) : List.of();
    }

    @Override
    public boolean isClosed() {
        return session.isClosed();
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

    @Override
    public boolean isWritable(Object entity) {
        EntityEntry entry = session.getPersistenceContextInternal().getEntry(entity);
        return entry != null && entry.getStatus() == Status.MANAGED && entry.getLoadedState() != null;
    }

    @Override
    public boolean isJoined() {
        return session.getTransactionCoordinator().isJoined();
    }

    @Override
    public LazyLoads recordLazyLoads() {
        return isEmpty() ? null : new LazyLoads(this);
    }

    /** The entities and proxies to which the loaded values of entity refer. */
    static List<Object> listReferences(EntityPersister persister, Object entity) {
        Object[] values = persister.getValues(entity);
        Type[] types = persister.getPropertyTypes();
        return IntStream.range(0, values.length).boxed()
                .flatMap(index -> streamReferences(types[index], values[index], persister.getFactory())).toList();
    }

    /** A flush replaces the array of stored values, and leaves the old one unchanged. */
    record ManagedEntity(Object entity, Object identifier, EntityPersister persister, Object[] storedValues) {
    }

    /** Omits read-only entities, which have no stored values, and which no transaction would write. */
    private List<ManagedEntity> listEntities() {
        Map.Entry<Object, EntityEntry>[] pairs = session.getPersistenceContextInternal().reentrantSafeEntityEntries();
        List<ManagedEntity> entities = new ArrayList<>(pairs.length);
        for (Map.Entry<Object, EntityEntry> pair : pairs) {
            EntityEntry entry = pair.getValue();
            Object[] storedValues = entry.getLoadedState();
            Object identifier = entry.getId();
            if (storedValues != null && identifier != null) {
                entities.add(new ManagedEntity(pair.getKey(), identifier, entry.getPersister(), storedValues));
            }
        }
        return entities;
    }

    @Override
    public Supplier<List<EntityState>> captureStoredStates() {
        List<ManagedEntity> entities = listEntities();
        return () -> captureStates(entities, createMembershipTest(entities));
    }

    /** Returns null unless entity, which may be null, is managed and writable. */
    ManagedEntity findManagedEntity(Object entity) {
        EntityEntry entry = entity == null ? null : session.getPersistenceContextInternal().getEntry(entity);
        return entry == null || entry.getLoadedState() == null || entry.getId() == null ? null
                : new ManagedEntity(entity, entry.getId(), entry.getPersister(), entry.getLoadedState());
    }

    @Override
    public EntityState captureStoredState(Object entity) {
        ManagedEntity managed = findManagedEntity(entity);
        return managed == null ? null : captureStates(List.of(managed),
                value -> value != null && session.getPersistenceContextInternal().isEntryFor(value)).get(0);
    }

    /** entities has the values of their loads. */
    static List<EntityState> captureLoadedStates(List<ManagedEntity> entities) {
        return captureStates(entities, createMembershipTest(entities));
    }

    /**
     * Loads what a merge of original is about to load and overwrite. Returns the stored state of that copy, or null.
     */
    EntityState loadCopy(String entityName, Object original) {
        EntityPersister persister = session.getEntityPersister(entityName, original);
        Object identifier = persister.getIdentifier(original, session);
        Object copy = identifier == null ? null : Hibernate.unproxy(session.get(persister.getEntityName(), identifier));
        if (copy != null) {
            loadCollections(persister.getPropertyTypes(), persister.getValues(original), persister.getValues(copy));
        }
        return captureStoredState(copy);
    }

    private static void loadCollections(Type[] types, Object[] values, Object[] copyValues) {
        for (int index = 0; index < types.length; index++) {
            if (values[index] instanceof PersistentCollection<?> collection && collection.wasInitialized()) {
                Hibernate.initialize(copyValues[index]);
            } else if (types[index] instanceof ComponentType component
                    && component.getReturnedClass().isInstance(values[index])
                    && component.getReturnedClass().isInstance(copyValues[index])) {
                loadCollections(component.getSubtypes(), component.getPropertyValues(values[index]),
                        component.getPropertyValues(copyValues[index]));
            }
        }
    }

    @Override
    public List<EntityState> captureCurrentStates() {
        return captureStates(listEntities(), null);
    }

    @Override
    public List<EntityState> captureNewStates(List<EntityState> knownStates) {
        if (session.getPersistenceContextInternal().getNumberOfManagedEntities() == knownStates.size()) {
            return List.of();
        }
        Set<Object> knownEntities = Collections.newSetFromMap(new IdentityHashMap<>());
        knownStates.forEach(state -> knownEntities.add(state.entity()));
        List<ManagedEntity> entities = listEntities();
        return captureStates(entities.stream().filter(managed -> !knownEntities.contains(managed.entity)).toList(),
                createMembershipTest(entities));
    }

    private static Predicate<Object> createMembershipTest(List<ManagedEntity> entities) {
        Set<Object> instances = Collections.newSetFromMap(new IdentityHashMap<>());
        return value -> {
            if (instances.isEmpty()) {
                entities.forEach(managed -> instances.add(managed.entity));
            }
            return instances.contains(value);
        };
    }

    /** Captures the current values if isManaged is null, and otherwise the stored ones. */
    private static List<EntityState> captureStates(List<ManagedEntity> entities, Predicate<Object> isManaged) {
        Map<EntityPersister, Mapping> mappings = new IdentityHashMap<>();
        List<EntityState> states = new ArrayList<>(entities.size());
        for (ManagedEntity managed : entities) {
            states.add(captureState(managed.persister, () -> {
                Mapping mapping = mappings.computeIfAbsent(managed.persister, Mapping::new);
                return new State(managed.entity, managed.identifier, mapping, isManaged == null
                        ? mapping.copyCurrentValues(managed.entity) : mapping.copyStoredValues(managed, isManaged));
            }));
        }
        return states;
    }

    /** A custom type that cannot be copied must fail only the transactions that depend on its entity's state. */
    private static EntityState captureState(EntityPersister persister, Supplier<EntityState> capture) {
        try {
            return capture.get();
        } catch (RuntimeException | LinkageError failure) {
            return new EntityState.Unknown(persister.getEntityName() + ", which is unreadable (" + failure + ")");
        }
    }

    @Override
    public void addCompletionListener(Consumer<Boolean> listener) {
        session.addEventListeners(new CompletionListener(listener));
    }

    private record CompletionListener(Consumer<Boolean> listener) implements SessionEventListener {
        @Override
        public void transactionCompletion(boolean isCommitted) {
            listener.accept(isCommitted);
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

    private record State(Object entity, Object identifier, Mapping mapping, Object[] baseline) implements EntityState {
        private Set<String> listNames(IntPredicate isIncluded) {
            return IntStream.range(0, baseline.length).filter(isIncluded).mapToObj(index -> mapping.names[index])
                    .collect(Collectors.toSet());
        }

        @Override
        public Set<String> listChanges() {
            Object[] values = mapping.persister.getValues(entity);
            return listNames(index -> mapping.isChanged(index, values[index], baseline[index]));
        }

        @Override
        public Set<String> listOwnedChanges() {
            Object[] values = mapping.persister.getValues(entity);
            return listNames(index -> mapping.isChanged(index, values[index], baseline[index])
                    && !mapping.isInverse(index) && !(baseline[index] == null
                            && isStoredAs(mapping.copyProperty(index, values[index]), null)));
        }

        @Override
        public Set<String> listOutdatedProperties(Set<String> names, EntityState reference, Object copy) {
            Object[] values = mapping.persister.getValues(entity);
            Object[] copyValues = copy == null ? null : mapping.persister.getValues(copy);
            return listNames(index -> names.contains(mapping.names[index])
                    && mapping.kinds[index] != PropertyKind.IGNORED && !isUnloadedCollection(values[index])
                    && values[index] != LazyPropertyInitializer.UNFETCHED_PROPERTY
                    && (copy == null || !mapping.isShared(index, values[index], copyValues[index]))
                    && (copy == null || !(reference instanceof State known)
                            || lacksLoadedElements(mapping.copyProperty(index, values[index]), known.baseline[index])
                            || mapping.isChanged(index, copyValues[index], known.baseline[index])));
        }

        @Override
        public Set<String> listRestoredProperties(Set<String> names, EntityState storedState, Object copy) {
            if (copy == null || !(storedState instanceof State stored)) {
                return Set.of();
            }
            Object[] copyValues = mapping.persister.getValues(copy);
            return listNames(index -> names.contains(mapping.names[index])
                    && mapping.kinds[index] != PropertyKind.IGNORED
                    && baseline[index] != LazyPropertyInitializer.UNFETCHED_PROPERTY
                    && !mapping.isChanged(index, copyValues[index], baseline[index])
                    && !isStoredAs(mapping.completeCopy(index, baseline[index]),
                            mapping.completeCopy(index, stored.baseline[index])));
        }

        @Override
        public List<Object> listReferences() {
            return HibernateEntities.listReferences(mapping.persister, entity);
        }

        @Override
        public Map<String, Object> getComparableBaseline() {
            return mapping.selectComparableValues(baseline);
        }

        @Override
        public Map<String, Object> readComparableValues(Object copy) {
            return mapping.selectComparableValues(mapping.persister.getValues(copy == null ? entity : copy));
        }

        @Override
        public Row getRow() {
            return HibernateEvents.createRow(mapping.persister, identifier);
        }

        @Override
        public String findChange() {
            return findChange(mapping.persister.getValues(entity), index -> true);
        }

        @Override
        public String findDroppedChange(EntityActivity activity) {
            // A write through another copy supersedes only a change that precedes the transaction or its merge.
            return findChange(mapping.persister.getValues(entity),
                    index -> !activity.isSetByOwnFlush(this, mapping.names[index]) && (!isWritten(activity, index)
                            || activity.getLatestState(this).listChanges().contains(mapping.names[index])));
        }

        private String findChange(Object[] values, IntPredicate isIncluded) {
            for (int index = 0; index < values.length; index++) {
                // The baseline shares no value with the entity whose later change a flush would write.
                if (values[index] != baseline[index] && mapping.isChanged(index, values[index], baseline[index])
                        && isIncluded.test(index)) {
                    return mapping.persister.getEntityName() + "." + mapping.names[index];
                }
            }
            return null;
        }

        private boolean isWritten(EntityActivity activity, int index) {
            return activity.listWrittenProperties(getRow()).contains(mapping.names[index]);
        }

        @Override
        public EntityState captureCurrentState() {
            return captureState(mapping.persister,
                    () -> new State(entity, identifier, mapping, mapping.copyCurrentValues(entity)));
        }

        @Override
        public EntityState captureCurrentValues(Set<String> names) {
            return names.isEmpty() ? this : captureState(mapping.persister, () -> {
                Object[] values = mapping.copyCurrentValues(entity);
                Arrays.setAll(values, index -> names.contains(mapping.names[index]) ? values[index] : baseline[index]);
                return new State(entity, identifier, mapping, values);
            });
        }

        @Override
        public Set<String> listSharedProperties(Object copy) {
            Object[] values = mapping.persister.getValues(entity);
            Object[] copyValues = mapping.persister.getValues(copy);
            return listNames(index -> mapping.isShared(index, values[index], copyValues[index]));
        }
    }

    private enum PropertyKind {
        /** No flush writes the application's value. */
        IGNORED,
        /** The value is its own copy. */
        IMMUTABLE,
        /** A flush only cascades through it, and leaves its stored value outdated. */
        CASCADING,
        COPIED
    }

    /** Copies and compares the properties of one entity class. */
    private static final class Mapping {
        private final EntityPersister persister;
        private final String[] names;
        private final Type[] types;
        private final PropertyKind[] kinds;
        private final int[] copiedIndexes;

        Mapping(EntityPersister persister) {
            this.persister = persister;
            names = persister.getPropertyNames();
            types = persister.getPropertyTypes();
            kinds = IntStream.range(0, names.length).mapToObj(this::classifyProperty).toArray(PropertyKind[]::new);
            copiedIndexes = IntStream.range(0, names.length)
                    .filter(index -> kinds[index] == PropertyKind.CASCADING || kinds[index] == PropertyKind.COPIED)
                    .toArray();
        }

        /** Only Hibernate sets the version and the synthetic back references. */
        private PropertyKind classifyProperty(int index) {
            // Hibernate 6 and 7 have different names for the direct getter of the version's index.
            if (names[index].endsWith("Backref") || persister.isVersioned()
                    && index == persister.getVersionMapping().getVersionAttribute().getStateArrayPosition()) {
                return PropertyKind.IGNORED;
            }
            CascadeStyle style = persister.getPropertyCascadeStyles()[index];
            boolean isCascading = style.doCascade(CascadingActions.PERSIST_ON_FLUSH) || style.hasOrphanDelete();
            if (types[index] instanceof CollectionType type) {
                CollectionPersister collection =
                        persister.getFactory().getMappingMetamodel().getCollectionDescriptor(type.getRole());
                return collection.isInverse() && !collection.hasIndex() && !isCascading ? PropertyKind.IGNORED
                        : PropertyKind.COPIED;
            }
            if (!(types[index] instanceof CompositeType) && !persister.getPropertyUpdateability()[index]) {
                return isCascading ? PropertyKind.CASCADING : PropertyKind.IGNORED;
            }
            return types[index] instanceof BasicType<?> && !types[index].isMutable() ? PropertyKind.IMMUTABLE
                    : PropertyKind.COPIED;
        }

        /** Whether the property is an association that another property or entity writes. */
        boolean isInverse(int index) {
            return kinds[index] == PropertyKind.CASCADING || types[index] instanceof CollectionType type
                    && persister.getFactory().getMappingMetamodel().getCollectionDescriptor(type.getRole()).isInverse();
        }

        /** A column may round a time or a floating-point number, and a trigger often sets a time. */
        Map<String, Object> selectComparableValues(Object[] values) {
            Map<String, Object> valuesByName = new HashMap<>();
            for (int index = 0; index < values.length; index++) {
                if (kinds[index] == PropertyKind.IMMUTABLE
                        && values[index] != LazyPropertyInitializer.UNFETCHED_PROPERTY) {
                    Class<?> type = types[index].getReturnedClass();
                    if ((type.isEnum() || EXACT_TYPES.contains(type)) && !isTransformedOnWrite(index)) {
                        valuesByName.put(names[index], values[index]);
                    }
                }
            }
            return valuesByName;
        }

        /** Whether the column may store a function of the value, as with ColumnTransformer. */
        private boolean isTransformedOnWrite(int index) {
            return persister.findAttributeMapping(names[index]) instanceof BasicValuedModelPart column
                    && !ColumnValues.isPlainParameter(column.getCustomWriteExpression());
        }

        Object[] copyCurrentValues(Object entity) {
            return copyValues(persister.getValues(entity), false);
        }

        Object[] copyStoredValues(ManagedEntity managed, Predicate<Object> isManaged) {
            Object[] values = managed.storedValues.clone();
            for (int index : copiedIndexes) {
                if (kinds[index] == PropertyKind.CASCADING) {
                    Object target = persister.getValue(managed.entity, index);
                    boolean isStored = target == null ? !isManaged.test(values[index]) : isManaged.test(target);
                    values[index] = isStored ? target : values[index];
                }
            }
            return copyValues(values, true);
        }

        /** Overwrites values. */
        private Object[] copyValues(Object[] values, boolean isStored) {
            for (int index : copiedIndexes) {
                values[index] = copyValue(types[index], values[index], persister.getFactory(), isStored);
            }
            return values;
        }

        /** A merge gives the copy the original's own mutable value if both are equal. Each change then reaches both. */
        boolean isShared(int index, Object value, Object otherValue) {
            return value != null && value == otherValue && types[index] instanceof BasicType<?>
                    && types[index].isMutable();
        }

        boolean isChanged(int index, Object value, Object copy) {
            PropertyKind kind = kinds[index];
            if (kind == PropertyKind.IGNORED || value == LazyPropertyInitializer.UNFETCHED_PROPERTY
                    || kind == PropertyKind.IMMUTABLE && Objects.equals(value, copy)) {
                return false;
            }
            return !Objects.equals(copyProperty(index, value), completeCopy(index, copy));
        }

        Object copyProperty(int index, Object value) {
            return copyValue(types[index], value, persister.getFactory(), false);
        }

        /** A baseline has an immutable value itself, instead of its form from {@link #copyProperty}. */
        Object completeCopy(int index, Object copy) {
            return kinds[index] == PropertyKind.IMMUTABLE ? copyProperty(index, copy) : copy;
        }
    }

    private static Stream<Object> streamReferences(Type type, Object value, SessionFactoryImplementor factory) {
        if (value == null || value == LazyPropertyInitializer.UNFETCHED_PROPERTY) {
            return Stream.empty();
        }
        if (type instanceof CollectionType collection) {
            Type elementType = collection.getElementType(factory);
            return listLoadedElements(value).stream()
                    .flatMap(element -> streamReferences(elementType, element, factory));
        }
        if (type.isComponentType() && !type.isAssociationType() && type instanceof CompositeType composite) {
            Object[] values = composite.getPropertyValues(value);
            return IntStream.range(0, composite.getSubtypes().length).boxed()
                    .flatMap(index -> streamReferences(composite.getSubtypes()[index], values[index], factory));
        }
        return type.isAssociationType() ? Stream.of(value) : Stream.empty();
    }

    /** Whether value has a loaded collection, at any depth, whose elements are unknown in baseline. Both are copies. */
    private static boolean lacksLoadedElements(Object value, Object baseline) {
        if (value instanceof List<?> fields && baseline instanceof List<?> baselineFields) {
            return Streams.zip(fields.stream(), baselineFields.stream(), HibernateEntities::lacksLoadedElements)
                    .anyMatch(Boolean::booleanValue);
        }
        return baseline instanceof CollectionValue known && known.elements == null
                && !(value instanceof CollectionValue collection && collection.elements == null);
    }

    /** Whether a row into which value was written could have storedValue. Both are copies. */
    private static boolean isStoredAs(Object value, Object storedValue) {
        if (value instanceof CollectionValue collection && storedValue instanceof CollectionValue stored) {
            if (collection.elements == null || stored.elements == null) {
                return true;
            }
            // A table has no order.
            return BipartiteMatching.isComplete(collection.elements, stored.elements, HibernateEntities::isStoredAs);
        }
        if (value instanceof List<?> || storedValue instanceof List<?>) {
            // An embeddable without values is loaded as null.
            List<?> fields = value instanceof List<?> list ? list : List.of();
            List<?> storedFields = storedValue instanceof List<?> list ? list : List.of();
            return IntStream.range(0, Math.max(fields.size(), storedFields.size())).allMatch(index ->
                    isStoredAs(Iterables.get(fields, index, null), Iterables.get(storedFields, index, null)));
        }
        return Objects.equals(value, storedValue) || value instanceof BasicValue basic
                && storedValue instanceof BasicValue stored
                && ColumnValues.isStoredAs(basic.convertToColumnValue(), stored.convertToColumnValue());
    }

    /** Returns an immutable form that equals that of each value which the database would store in the same way. */
    private static Object copyValue(Type type, Object value, SessionFactoryImplementor factory, boolean isStored) {
        if (value == null || value == LazyPropertyInitializer.UNFETCHED_PROPERTY) {
            return value;
        }
        if (type instanceof CollectionType collectionType) {
            boolean isDirty = !(value instanceof PersistentCollection<?> collection) || collection.isDirty();
            // Hibernate's stored values include the application's own collection, with any unflushed changes.
            if (isStored && isDirty && !value.getClass().isArray()) {
                return new CollectionValue(null, false, Set.of());
            }
            Type elementType = collectionType.getElementType(factory);
            Object elements = isStored && elementType.isComponentType() ? selectStoredElements(value) : value;
            return new CollectionValue(
                    isUnloadedCollection(value) ? null : copyElements(elementType, elements, factory),
                    isDirty, isDirty && elementType.isEntityType() ? listChangedElements(value, factory) : Set.of());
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

    /** A change inside an embeddable leaves its collection clean, so only the snapshot has the stored value. */
    private static Object selectStoredElements(Object value) {
        Object snapshot = value instanceof PersistentCollection<?> collection ? collection.getStoredSnapshot() : null;
        if (value instanceof Set && snapshot instanceof Map<?, ?> map) {
            return HashMultiset.create(map.values());
        }
        return snapshot instanceof List || value instanceof Map && snapshot instanceof Map ? snapshot : value;
    }

    /** The entities that the application has added to value or removed from it, compared by identity. */
    private static Set<Object> listChangedElements(Object value, SessionFactoryImplementor factory) {
        Set<Object> elements = Sets.newIdentityHashSet();
        elements.addAll(listLoadedElements(value));
        if (!(value instanceof PersistentCollection<?> collection) || !collection.wasInitialized()) {
            return elements;
        }
        Set<Object> storedElements = Sets.newIdentityHashSet();
        // The snapshot also has the additions that were queued when the collection was loaded.
        listLoadedElements(collection.getStoredSnapshot()).stream()
                .filter(element -> element == null || isPersistent(element, collection, factory))
                .forEach(storedElements::add);
        return Sets.symmetricDifference(elements, storedElements).copyInto(Sets.newIdentityHashSet());
    }

    /** A new entity may have an assigned identifier, so that decides only if collection is detached. */
    private static boolean isPersistent(
            Object element, PersistentCollection<?> collection, SessionFactoryImplementor factory) {
        return collection instanceof AbstractPersistentCollection<?> attached && attached.getSession() != null
                ? element instanceof HibernateProxy
                        || attached.getSession().getPersistenceContextInternal().isEntryFor(element)
                : factory.getPersistenceUnitUtil().getIdentifier(element) != null;
    }

    /** Has one value, as from {@link #copyValue}, for each element of a collection, a map or an array. */
    static Collection<?> copyElements(Type type, Object collection, SessionFactoryImplementor factory) {
        if (collection instanceof Map<?, ?> map) {
            return map.entrySet().stream()
                    .map(entry -> Arrays.asList(entry.getKey(), copyValue(type, entry.getValue(), factory, false)))
                    .collect(Collectors.toCollection(HashMultiset::create));
        }
        Object[] elements = collection instanceof Collection<?> values ? values.toArray()
                : ObjectUtils.toObjectArray(collection);
        List<?> copies = Stream.of(elements).map(element -> copyValue(type, element, factory, false)).toList();
        // Two instances of one set may iterate in different orders.
        return collection instanceof Set || collection instanceof Multiset ? HashMultiset.create(copies) : copies;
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

        /** Values of other classes may be equal without equal hash codes. */
        @Override
        public int hashCode() {
            Object columnValue = type.isMutable() ? null : convertToColumnValue();
            return columnValue instanceof String || columnValue instanceof Long || columnValue instanceof Integer
                    || columnValue instanceof UUID ? columnValue.hashCode() : 0;
        }
    }

    /** elements is null if they are unknown, and changedElements then has the queued additions. */
    private record CollectionValue(Collection<?> elements, boolean isDirty, Set<Object> changedElements) {
        @Override
        public boolean equals(Object other) {
            return other instanceof CollectionValue value && (elements == null || value.elements == null
                    ? isDirty == value.isDirty && hasQueuedChangesOf(value) && value.hasQueuedChangesOf(this)
                    : elements.equals(value.elements));
        }

        /** Loading the elements is no change, so only an unloaded collection must account for those of other. */
        private boolean hasQueuedChangesOf(CollectionValue other) {
            return elements != null || changedElements.containsAll(other.changedElements);
        }

        @Override
        public int hashCode() {
            return 0;
        }
    }
}
