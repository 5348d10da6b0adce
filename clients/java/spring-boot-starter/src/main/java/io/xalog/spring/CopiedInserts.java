package io.xalog.spring;

import com.google.common.collect.MapMaker;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hibernate.Hibernate;
import org.hibernate.bytecode.enhance.spi.LazyPropertyInitializer;
import org.hibernate.collection.spi.PersistentCollection;
import org.hibernate.engine.spi.CascadeStyle;
import org.hibernate.engine.spi.CascadingActions;
import org.hibernate.engine.spi.SessionImplementor;
import org.hibernate.persister.collection.CollectionPersister;
import org.hibernate.persister.entity.EntityPersister;
import org.hibernate.type.CollectionType;
import org.hibernate.type.CompositeType;
import org.hibernate.type.Type;

/**
 * The new elements of earlier entities that a commit has inserted through a merge. A merge inserts copies, so the
 * originals stay new, and a flush or another merge would insert them again. Requires Hibernate.
 */
final class CopiedInserts {
    /** Maps each such element that is an entity, and each owner, to the property. The keys are compared by identity. */
    private static final Map<Object, String> MARKS = new MapMaker().weakKeys().makeMap();
    /** The collections into which a merge has copied a changed one. They are compared by identity. */
    private static final Set<Object> MERGE_TARGETS = createWeakSet();
    /** By session, the new entities that its current merge has reached. It copies each once, by whatever paths. */
    private static final Map<SessionImplementor, Set<Object>> VISITED_ELEMENTS = new MapMaker().weakKeys().makeMap();

    /** A property of an entity or of an embeddable. path is relative to the entity. */
    private record Property(String path, Type type, CascadeStyle cascadeStyle, Object value) {
        /** Replaces an embeddable with its properties, recursively. */
        Stream<Property> flattenEmbeddable() {
            if (value == null || value == LazyPropertyInitializer.UNFETCHED_PROPERTY) {
                return Stream.empty();
            }
            if (!type.isComponentType() || !(type instanceof CompositeType composite)) {
                return Stream.of(this);
            }
            Object[] values = composite.getPropertyValues(value);
            return IntStream.range(0, composite.getSubtypes().length)
                    .mapToObj(index -> new Property(path + "." + composite.getPropertyNames()[index],
                            composite.getSubtypes()[index], composite.getCascadeStyle(index), values[index]))
                    .flatMap(Property::flattenEmbeddable);
        }
    }

    private CopiedInserts() {
    }

    private static Set<Object> createWeakSet() {
        return Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());
    }

    private static List<Property> listProperties(EntityPersister persister, Object entity) {
        Object[] values = persister.getValues(entity);
        return IntStream.range(0, values.length)
                .mapToObj(index -> new Property(persister.getPropertyNames()[index],
                        persister.getPropertyTypes()[index], persister.getPropertyCascadeStyles()[index],
                        values[index]))
                .flatMap(Property::flattenEmbeddable).toList();
    }

    private static Optional<Object> findValue(EntityPersister persister, Object entity, String path) {
        return listProperties(persister, entity).stream().filter(property -> property.path.equals(path))
                .map(Property::value).findFirst();
    }

    /** Must precede session's merge of entity, which it does not manage. entityName may be null. */
    static void checkMerge(SessionImplementor session, String entityName, Object entity) {
        resetVisitedElements(session);
        EntityActivity.publishEvent(activity -> {
            if (activity.isTracked(entity)) {
                recordNewElements(activity, session, session.getEntityPersister(entityName, entity), entity);
            }
        });
    }

    /** Must follow session's merge of entity into copy. Either may be null. */
    static void recordMerge(SessionImplementor session, Object entity, Object copy) {
        resetVisitedElements(session);
        EntityActivity.publishEvent(activity -> {
            if (entity != null && copy != null && entity != copy && activity.isTracked(entity)) {
                EntityPersister persister = session.getEntityPersister(null, copy);
                for (Property property : listProperties(persister, entity)) {
                    if (property.value instanceof PersistentCollection<?> collection && collection.wasInitialized()
                            && (collection.isDirty() || hasNewRows(session, property))) {
                        findValue(persister, copy, property.path).ifPresent(MERGE_TARGETS::add);
                    }
                }
            }
        });
    }

    /** Has no effect in a cascaded merge. */
    private static void resetVisitedElements(SessionImplementor session) {
        if (session.getPersistenceContextInternal().getCascadeLevel() == 0) {
            VISITED_ELEMENTS.remove(session);
        }
    }

    /**
     * Whether a merge would replace the snapshot of the copy's collection with that of entity, which lacks the rows
     * that an earlier merge has inserted. Hibernate does that in the first merge into each collection, except a map.
     */
    private static boolean isSnapshotCopied(
            SessionImplementor session, EntityPersister persister, Object entity, Property property) {
        if (!(property.value instanceof PersistentCollection) || property.value instanceof Map) {
            return false;
        }
        Object copy = session.getPersistenceContextInternal()
                .getEntity(session.generateEntityKey(persister.getIdentifier(entity, session), persister));
        return copy == null || findValue(persister, copy, property.path).filter(MERGE_TARGETS::contains).isEmpty();
    }

    /** Must run in each flush of the session that manages entity. */
    static void checkFlush(Object entity) {
        Optional.ofNullable(MARKS.get(entity)).ifPresent(CopiedInserts::refuseInsert);
        // A lazy load joins a suspended session to the transaction that merges its entities.
        EntityActivity.publishEvent(activity -> Optional.ofNullable(activity.findCopiedInsert(entity))
                .ifPresent(CopiedInserts::refuseInsert));
    }

    /** Maps new elements and their owners to the property. */
    static void markEntities(Map<Object, String> properties) {
        MARKS.putAll(properties);
    }

    static void clearMark(Object entity) {
        MARKS.remove(entity);
    }

    private static void refuseInsert(String property) {
        OutdatedEntities.refuseCommit(new IllegalStateException("a merge has already saved copies of the new elements"
                + " of " + property + ", and this transaction could insert them again; load the entity inside the"
                + " transaction that adds them"));
    }

    private static void recordNewElements(
            EntityActivity activity, SessionImplementor session, EntityPersister persister, Object entity) {
        for (Property property : listProperties(persister, entity)) {
            String name = persister.getEntityName() + "." + property.path;
            boolean hasNewElements = hasNewRows(session, property);
            boolean hasOutdatedSnapshot = name.equals(MARKS.get(entity)) || hasNewElements
                    && (MARKS.containsKey(entity) || activity.hasWritten(entity, property.path.split("\\.")[0]));
            if (hasOutdatedSnapshot && isSnapshotCopied(session, persister, entity, property)) {
                refuseInsert(name);
            }
            for (Object element : listCascadedEntities(session, property).toList()) {
                if (Boolean.TRUE.equals(session.getEntityPersister(null, element).isTransient(element, session))) {
                    hasNewElements = true;
                    boolean isFirstVisit =
                            VISITED_ELEMENTS.computeIfAbsent(session, key -> createWeakSet()).add(element);
                    boolean isFirstMerge = activity.addCopiedInsert(element, name);
                    if (MARKS.containsKey(element) || isFirstVisit && !isFirstMerge) {
                        refuseInsert(name);
                    }
                }
            }
            if (hasNewElements) {
                activity.addCopiedInsert(entity, name);
            }
        }
    }

    /** The loaded entities to which a merge cascades through property, which is no embeddable. */
    private static Stream<Object> listCascadedEntities(SessionImplementor session, Property property) {
        if (!property.cascadeStyle.doCascade(CascadingActions.MERGE)) {
            return Stream.empty();
        }
        if (property.type instanceof CollectionType collection) {
            Type elementType = collection.getElementType(session.getFactory());
            return HibernateEntities.listLoadedElements(property.value).stream()
                    .map(element -> new Property(property.path, elementType, property.cascadeStyle, element))
                    .flatMap(Property::flattenEmbeddable).flatMap(element -> listCascadedEntities(session, element));
        }
        return property.type.isAssociationType() && Hibernate.isInitialized(property.value)
                ? Stream.of(Hibernate.unproxy(property.value)) : Stream.empty();
    }

    /** Whether the owner's session would add rows to a collection table. It rewrites a bag that had any. */
    private static boolean hasNewRows(SessionImplementor session, Property property) {
        if (!(property.value instanceof PersistentCollection<?> collection) || !collection.wasInitialized()
                || collection.getRole() == null || collection.getStoredSnapshot() == null) {
            return false;
        }
        CollectionPersister mapping =
                session.getFactory().getMappingMetamodel().getCollectionDescriptor(collection.getRole());
        if (mapping.isInverse() || mapping.isOneToMany()) {
            return false;
        }
        Collection<?> elements = HibernateEntities.listLoadedElements(collection);
        Collection<?> storedElements = HibernateEntities.listLoadedElements(collection.getStoredSnapshot());
        if (collection instanceof Set && property.type instanceof CollectionType type) {
            // A set also inserts a row for a replaced or mutated element, and the latter leaves it clean.
            Type elementType = type.getElementType(session.getFactory());
            return !new HashSet<>(HibernateEntities.copyElements(elementType, storedElements, session.getFactory()))
                    .containsAll(HibernateEntities.copyElements(elementType, elements, session.getFactory()));
        }
        return collection.isDirty() && elements.size() > storedElements.size()
                && (storedElements.isEmpty() || !collection.needsRecreate(mapping));
    }
}
