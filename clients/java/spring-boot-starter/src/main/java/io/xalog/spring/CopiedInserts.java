package io.xalog.spring;

import com.google.common.collect.MapMaker;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.hibernate.Hibernate;
import org.hibernate.bytecode.enhance.spi.LazyPropertyInitializer;
import org.hibernate.collection.spi.PersistentCollection;
import org.hibernate.engine.spi.CascadingActions;
import org.hibernate.engine.spi.SessionImplementor;
import org.hibernate.persister.collection.CollectionPersister;
import org.hibernate.persister.entity.EntityPersister;
import org.hibernate.type.CollectionType;
import org.hibernate.type.Type;

/**
 * The new elements of earlier entities that a commit has inserted through a merge. A merge inserts copies, so the
 * originals stay new, and a flush or another merge would insert them again. Requires Hibernate.
 */
final class CopiedInserts {
    /** Maps each such element that is an entity, and each owner, to the property. The keys are compared by identity. */
    private static final Map<Object, String> MARKS = new MapMaker().weakKeys().makeMap();
    /** The collections into which a merge has copied a changed one. They are compared by identity. */
    private static final Set<Object> MERGE_TARGETS = Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

    private CopiedInserts() {
    }

    /** Must precede session's merge of entity, which it does not manage. entityName may be null. */
    static void checkMerge(SessionImplementor session, String entityName, Object entity) {
        EntityActivity.publishEvent(activity -> {
            if (activity.isTracked(entity)) {
                recordNewElements(activity, session, session.getEntityPersister(entityName, entity), entity);
            }
        });
    }

    /** Must follow session's merge of entity into copy. Either may be null. */
    static void recordMerge(SessionImplementor session, Object entity, Object copy) {
        EntityActivity.publishEvent(activity -> {
            if (entity != null && copy != null && entity != copy && activity.isTracked(entity)) {
                EntityPersister persister = session.getEntityPersister(null, copy);
                Object[] values = persister.getValues(entity);
                for (int index = 0; index < values.length; index++) {
                    if (values[index] instanceof PersistentCollection<?> collection && collection.wasInitialized()
                            && collection.isDirty()) {
                        Optional.ofNullable(persister.getValue(copy, index)).ifPresent(MERGE_TARGETS::add);
                    }
                }
            }
        });
    }

    /**
     * Whether a merge would replace the snapshot of the copy's collection with that of entity, which lacks the rows
     * that an earlier merge has inserted. Hibernate does that in the first merge into each collection, except a map.
     */
    private static boolean isSnapshotCopied(
            SessionImplementor session, EntityPersister persister, Object entity, int index) {
        Object value = persister.getValue(entity, index);
        if (!(value instanceof PersistentCollection) || value instanceof Map) {
            return false;
        }
        Object copy = session.getPersistenceContextInternal()
                .getEntity(session.generateEntityKey(persister.getIdentifier(entity, session), persister));
        return copy == null || !MERGE_TARGETS.contains(persister.getValue(copy, index));
    }

    /** Must run in each flush of the session that manages entity. */
    static void checkFlush(Object entity) {
        Optional.ofNullable(MARKS.get(entity)).ifPresent(CopiedInserts::refuseInsert);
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
        Object[] values = persister.getValues(entity);
        for (int index = 0; index < values.length; index++) {
            String property = persister.getEntityName() + "." + persister.getPropertyNames()[index];
            Type type = persister.getPropertyTypes()[index];
            Type elementType =
                    type instanceof CollectionType collection ? collection.getElementType(session.getFactory()) : type;
            boolean hasNewElements = hasNewRows(session, values[index]);
            boolean hasOutdatedSnapshot = property.equals(MARKS.get(entity)) || hasNewElements
                    && (MARKS.containsKey(entity) || activity.hasWritten(entity, persister.getPropertyNames()[index]));
            if (hasOutdatedSnapshot && isSnapshotCopied(session, persister, entity, index)) {
                refuseInsert(property);
            }
            if (elementType.isEntityType()
                    && persister.getPropertyCascadeStyles()[index].doCascade(CascadingActions.MERGE)) {
                for (Object element : listLoadedEntities(values[index]).toList()) {
                    if (Boolean.TRUE.equals(session.getEntityPersister(null, element).isTransient(element, session))) {
                        hasNewElements = true;
                        if (MARKS.containsKey(element)
                                || !activity.addCommitAction(element, () -> MARKS.put(element, property))) {
                            refuseInsert(property);
                        }
                    }
                }
            }
            if (hasNewElements) {
                activity.addCommitAction(entity, () -> MARKS.put(entity, property));
            }
        }
    }

    private static Stream<?> listLoadedEntities(Object value) {
        if (value == null || value == LazyPropertyInitializer.UNFETCHED_PROPERTY || value.getClass().isArray()
                || !Hibernate.isInitialized(value)) {
            return Stream.empty();
        }
        Collection<?> elements = getElements(value);
        return elements == null ? Stream.of(Hibernate.unproxy(value))
                : elements.stream().flatMap(CopiedInserts::listLoadedEntities);
    }

    /** Returns null unless value is a collection or map. */
    private static Collection<?> getElements(Object value) {
        return value instanceof Map<?, ?> map ? map.values()
                : value instanceof Collection<?> elements ? elements : null;
    }

    /** Whether value's own session would add rows to a collection table. It rewrites a bag that had any. */
    private static boolean hasNewRows(SessionImplementor session, Object value) {
        if (!(value instanceof PersistentCollection<?> collection) || !collection.isDirty()
                || !collection.wasInitialized() || collection.getRole() == null) {
            return false;
        }
        CollectionPersister mapping =
                session.getFactory().getMappingMetamodel().getCollectionDescriptor(collection.getRole());
        Collection<?> elements = getElements(collection);
        Collection<?> storedElements = getElements(collection.getStoredSnapshot());
        return !mapping.isInverse() && !mapping.isOneToMany() && elements != null && storedElements != null
                && elements.size() > storedElements.size()
                && (storedElements.isEmpty() || !collection.needsRecreate(mapping));
    }
}
