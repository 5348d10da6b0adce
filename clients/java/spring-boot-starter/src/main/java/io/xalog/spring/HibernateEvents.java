package io.xalog.spring;

import io.xalog.spring.EntityActivity.Row;
import io.xalog.spring.EntityActivity.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hibernate.Hibernate;
import org.hibernate.annotations.DynamicUpdate;
import org.hibernate.engine.spi.EntityKey;
import org.hibernate.engine.spi.SessionFactoryImplementor;
import org.hibernate.engine.spi.SessionImplementor;
import org.hibernate.event.service.spi.EventListenerRegistry;
import org.hibernate.event.spi.AbstractCollectionEvent;
import org.hibernate.event.spi.ClearEvent;
import org.hibernate.event.spi.ClearEventListener;
import org.hibernate.event.spi.EventType;
import org.hibernate.event.spi.FlushEntityEvent;
import org.hibernate.event.spi.FlushEntityEventListener;
import org.hibernate.event.spi.FlushEvent;
import org.hibernate.event.spi.FlushEventListener;
import org.hibernate.event.spi.MergeContext;
import org.hibernate.event.spi.MergeEvent;
import org.hibernate.event.spi.MergeEventListener;
import org.hibernate.event.spi.PostCollectionRecreateEvent;
import org.hibernate.event.spi.PostCollectionRecreateEventListener;
import org.hibernate.event.spi.PostCollectionRemoveEvent;
import org.hibernate.event.spi.PostCollectionRemoveEventListener;
import org.hibernate.event.spi.PostCollectionUpdateEvent;
import org.hibernate.event.spi.PostCollectionUpdateEventListener;
import org.hibernate.event.spi.PostDeleteEvent;
import org.hibernate.event.spi.PostDeleteEventListener;
import org.hibernate.event.spi.PostInsertEvent;
import org.hibernate.event.spi.PostInsertEventListener;
import org.hibernate.event.spi.PostLoadEvent;
import org.hibernate.event.spi.PostLoadEventListener;
import org.hibernate.event.spi.PostUpdateEvent;
import org.hibernate.event.spi.PostUpdateEventListener;
import org.hibernate.event.spi.RefreshContext;
import org.hibernate.event.spi.RefreshEvent;
import org.hibernate.event.spi.RefreshEventListener;
import org.hibernate.generator.Generator;
import org.hibernate.generator.internal.CurrentTimestampGeneration;
import org.hibernate.metamodel.mapping.AttributeMapping;
import org.hibernate.metamodel.mapping.BasicValuedModelPart;
import org.hibernate.persister.entity.EntityPersister;
import org.hibernate.persister.entity.UnionSubclassEntityPersister;
import org.springframework.util.ObjectUtils;

/**
 * Reports a factory's events to the {@link EntityActivity} of the thread's transaction, and to
 * {@link OutdatedEntities}. Requires Hibernate.
 */
record HibernateEvents(SessionFactoryImplementor factory) implements MergeEventListener, FlushEventListener,
        ClearEventListener, PostUpdateEventListener, PostCollectionRecreateEventListener,
        PostCollectionRemoveEventListener, PostCollectionUpdateEventListener, RefreshEventListener,
        FlushEntityEventListener, PostInsertEventListener, PostDeleteEventListener, PostLoadEventListener {
    private static final Set<SessionFactoryImplementor> FACTORIES = Collections.newSetFromMap(new WeakHashMap<>());

    private record EntityType(SessionFactoryImplementor factory, String rootEntityName) {
    }

    /** Has no effect after the first call for factory. */
    static void installListener(SessionFactoryImplementor factory) {
        synchronized (FACTORIES) {
            if (FACTORIES.add(factory)) {
                new HibernateEvents(factory).appendTo(factory.getEventEngine().getListenerRegistry());
            }
        }
    }

    private void appendTo(EventListenerRegistry registry) {
        registry.getEventListenerGroup(EventType.MERGE).appendListener(this);
        registry.getEventListenerGroup(EventType.MERGE).prependListener(new PrecedingListener());
        registry.getEventListenerGroup(EventType.FLUSH_ENTITY).appendListener(this);
        registry.getEventListenerGroup(EventType.FLUSH_ENTITY).prependListener(new PrecedingListener());
        registry.getEventListenerGroup(EventType.REFRESH).appendListener(this);
        registry.getEventListenerGroup(EventType.FLUSH).appendListener(this);
        registry.getEventListenerGroup(EventType.CLEAR).appendListener(this);
        registry.getEventListenerGroup(EventType.POST_LOAD).appendListener(this);
        registry.getEventListenerGroup(EventType.POST_UPDATE).appendListener(this);
        registry.getEventListenerGroup(EventType.POST_INSERT).appendListener(this);
        registry.getEventListenerGroup(EventType.POST_DELETE).appendListener(this);
        registry.getEventListenerGroup(EventType.POST_COLLECTION_RECREATE).appendListener(this);
        registry.getEventListenerGroup(EventType.POST_COLLECTION_REMOVE).appendListener(this);
        registry.getEventListenerGroup(EventType.POST_COLLECTION_UPDATE).appendListener(this);
    }

    static Row createRow(EntityPersister persister, Object identifier) {
        return new Row(new EntityType(persister.getFactory(), persister.getRootEntityName()),
                new EntityKey(identifier, persister));
    }

    /** Returns null for an uninitialized proxy, which has no values. */
    static Object findInstance(Object entity) {
        return Hibernate.isInitialized(entity) ? Hibernate.unproxy(entity) : null;
    }

    private static Row createRow(FlushEntityEvent event) {
        Object identifier = event.getEntityEntry().getId();
        return identifier == null ? null : createRow(event.getEntityEntry().getPersister(), identifier);
    }

    /** entityName may be null. */
    private static void checkRow(SessionImplementor session, String entityName, Object entity) {
        OutdatedEntities.checkRow(entity, () -> {
            EntityPersister persister = session.getEntityPersister(entityName, entity);
            Object identifier = persister.getIdentifier(entity, session);
            Object[] values = identifier == null ? null : persister.getDatabaseSnapshot(identifier, session);
            return values == null ? null : name -> values[List.of(persister.getPropertyNames()).indexOf(name)];
        }, name -> session.getEntityPersister(entityName, entity).getPropertyValue(entity, name));
    }

    /** Sees the entities before Hibernate's own listener changes them. */
    private static final class PrecedingListener implements MergeEventListener, FlushEntityEventListener {
        @Override
        public void onMerge(MergeEvent event) {
            SessionImplementor session = event.getSession();
            Object entity = findInstance(event.getOriginal());
            if (entity != null && !session.getPersistenceContextInternal().isEntryFor(entity)) {
                checkRow(session, event.getEntityName(), entity);
                CopiedInserts.checkMerge(session, event.getEntityName(), entity);
                List<EntityActivity> activities = new ArrayList<>();
                EntityActivity.publishEvent(activities::add);
                OutdatedEntities.checkMerge(
                        entity, name -> activities.stream().anyMatch(activity -> activity.isDiscarded(entity, name)));
                EntityActivity.publishEvent(activity -> activity.recordMergeStart(entity,
                        row -> new HibernateEntities(session).captureStoredState(
                                session.getPersistenceContextInternal().getEntity((EntityKey) row.key()))));
                EntityActivity.publishEvent(activity -> activity.recordStoredCopy(
                        entity, () -> new HibernateEntities(session).loadCopy(event.getEntityName(), entity)));
            }
        }

        /** A cascade may return to an entity that this merge has already reached. */
        @Override
        public void onMerge(MergeEvent event, MergeContext context) {
            Object entity = findInstance(event.getOriginal());
            if (entity != null && !context.containsKey(entity)) {
                onMerge(event);
            }
        }

        @Override
        public void onFlushEntity(FlushEntityEvent event) {
            EntityActivity.publishEvent(activity -> activity.recordCallbackStart(event.getEntity(),
                    () -> createRow(event), () -> event.getEntityEntry().getPersister().getValues(event.getEntity())));
        }
    }

    @Override
    public void onFlushEntity(FlushEntityEvent event) {
        EntityPersister persister = event.getEntityEntry().getPersister();
        SuspendedMerges.checkFlush(event.getEntity());
        CopiedInserts.checkFlush(event.getEntity());
        if (!ObjectUtils.isEmpty((Object) event.getDirtyProperties())) {
            checkRow(event.getSession(), persister.getEntityName(), event.getEntity());
        }
        EntityActivity.publishEvent(activity -> activity.recordCallbackEnd(event.getEntity(),
                () -> createRow(event), persister.getPropertyNames(), () -> persister.getValues(event.getEntity())));
    }

    @Override
    public void onRefresh(RefreshEvent event) {
        Optional.ofNullable(findInstance(event.getObject())).ifPresent(entity -> {
            OutdatedEntities.clearMarks(entity);
            CopiedInserts.clearMark(entity);
            SuspendedMerges.clearMark(entity);
        });
    }

    /** A cascaded refresh. */
    @Override
    public void onRefresh(RefreshEvent event, RefreshContext context) {
        onRefresh(event);
    }

    @Override
    public void onMerge(MergeEvent event) {
        CopiedInserts.recordMerge(event.getSession(), event.getEntity(), findInstance(event.getResult()));
        EntityActivity.publishEvent(activity -> activity.recordMerge(event.getEntity(), () -> {
            EntityState copyState =
                    new HibernateEntities(event.getSession()).captureStoredState(findInstance(event.getResult()));
            return copyState == null ? null : copyState.captureCurrentState();
        }));
    }

    /** A cascaded merge. */
    @Override
    public void onMerge(MergeEvent event, MergeContext context) {
        onMerge(event);
    }

    @Override
    public void onFlush(FlushEvent event) {
        EntityActivity.publishEvent(activity -> activity.recordFlush(new HibernateEntities(event.getSession())));
    }

    @Override
    public void onPostLoad(PostLoadEvent event) {
        if (event.getSession() != null) {
            LazyLoads.recordLoad(event.getSession(), event.getEntity());
        }
    }

    @Override
    public void onClear(ClearEvent event) {
        EntityActivity.publishEvent(EntityActivity::recordClear);
    }

    /** Without a snapshot, as after the native API's reattachment, Hibernate writes every property. */
    @Override
    public void onPostUpdate(PostUpdateEvent event) {
        if (OutdatedEntities.isMarked(event.getEntity())) {
            checkUpdate(event);
        }
        EntityActivity.publishEvent(activity -> {
            Row row = createRow(event.getPersister(), event.getId());
            activity.recordUpdateOrInsert(() -> row);
            for (String name : listDirtyNames(event)) {
                activity.recordWrite(() -> new Write(row, name, event.getEntity()));
            }
            for (String name : event.getPersister().getPropertyNames()) {
                // Another generator may compute its value from the instance's outdated one.
                if (findGenerator(event.getPersister(), name) instanceof CurrentTimestampGeneration generator
                        && generator.generatesOnUpdate()) {
                    activity.recordGeneratedProperty(row, name);
                }
            }
        });
    }

    private static Generator findGenerator(EntityPersister persister, String name) {
        AttributeMapping attribute = persister.findAttributeMapping(name);
        return attribute == null ? null : attribute.getGenerator();
    }

    @Override
    public void onPostInsert(PostInsertEvent event) {
        if (event.getId() != null) {
            EntityActivity.publishEvent(
                    activity -> activity.recordUpdateOrInsert(() -> createRow(event.getPersister(), event.getId())));
        }
    }

    /** An outdated association or collection would decide to which rows the deletion cascades. */
    @Override
    public void onPostDelete(PostDeleteEvent event) {
        EntityPersister persister = event.getPersister();
        EntityActivity.publishEvent(activity -> activity.recordDeletion(() -> createRow(persister, event.getId()),
                () -> Stream.of(persister.getPropertyNames()).filter(name -> findTable(persister, name) != null)
                        .collect(Collectors.toSet())));
    }

    /** Returns null unless the property is a basic value. */
    private static String findTable(EntityPersister persister, String name) {
        return persister.findAttributeMapping(name) instanceof BasicValuedModelPart column
                ? column.getContainingTableExpression() : null;
    }

    /**
     * Whether an update of dirtyNames is known to skip the table of a property. A version or a generated value may
     * add a table, and with one table for each class, the mapping of an inherited property names another table.
     */
    private static boolean isTableSkipped(EntityPersister persister, List<String> dirtyNames, String name) {
        String table = findTable(persister, name);
        return table != null && !(persister instanceof UnionSubclassEntityPersister) && !persister.isVersioned()
                && Stream.of(persister.getPropertyNames()).map(other -> findGenerator(persister, other))
                        .noneMatch(generator -> generator != null && generator.generatesOnUpdate())
                && !dirtyNames.isEmpty() && dirtyNames.stream().map(dirtyName -> findTable(persister, dirtyName))
                        .allMatch(dirtyTable -> dirtyTable != null && !dirtyTable.equalsIgnoreCase(table));
    }

    private static List<String> listDirtyNames(PostUpdateEvent event) {
        String[] names = event.getPersister().getPropertyNames();
        int[] indexes = event.getDirtyProperties();
        return indexes == null ? List.of(names) : IntStream.of(indexes).mapToObj(index -> names[index]).toList();
    }

    /** By default, an UPDATE also writes the columns that the instance has not changed. */
    private static void checkUpdate(PostUpdateEvent event) {
        EntityPersister persister = event.getPersister();
        List<String> dirtyNames = listDirtyNames(event);
        boolean isDynamic = persister.getMappedClass().isAnnotationPresent(DynamicUpdate.class);
        OutdatedEntities.checkWrite(event.getEntity(),
                name -> (!isDynamic || dirtyNames.contains(name)) && !persister.getPropertyTypes()[
                        List.of(persister.getPropertyNames()).indexOf(name)].isCollectionType()
                        && !isTableSkipped(persister, dirtyNames, name),
                dirtyNames::contains);
        dirtyNames.forEach(name -> OutdatedEntities.recordAssignment(event.getEntity(), name));
    }

    @Override
    public boolean requiresPostCommitHandling(EntityPersister persister) {
        return false;
    }

    @Override
    public void onPostRecreateCollection(PostCollectionRecreateEvent event) {
        recordCollectionWrite(event);
    }

    @Override
    public void onPostRemoveCollection(PostCollectionRemoveEvent event) {
        recordCollectionWrite(event);
    }

    @Override
    public void onPostUpdateCollection(PostCollectionUpdateEvent event) {
        recordCollectionWrite(event);
    }

    /** A new collection gets its role at the end of the flush, and a removed one loses it then. */
    private void recordCollectionWrite(AbstractCollectionEvent event) {
        if (event.getCollection() != null && event.getAffectedOwnerIdOrNull() != null) {
            String role = event.getCollection().getRole();
            Object owner = event.getAffectedOwnerOrNull();
            // Only an inverse collection is known to keep the rows that it has not loaded. Even a set may be recreated.
            if (role != null && owner != null && OutdatedEntities.isMarked(owner)
                    && !factory.getMappingMetamodel().getCollectionDescriptor(role).isInverse()) {
                OutdatedEntities.checkWrite(
                        owner, createCollectionWrite(role, event).propertyName()::equals, name -> true);
            }
            EntityActivity.publishEvent(activity -> activity.recordWrite(
                    () -> createCollectionWrite(role == null ? event.getCollection().getRole() : role, event)));
        }
    }

    /** A role consists of the owner's entity name and the path of the property. */
    private Write createCollectionWrite(String role, AbstractCollectionEvent event) {
        if (role == null) {
            return null;
        }
        EntityPersister owner = factory.getMappingMetamodel().getCollectionDescriptor(role).getOwnerEntityPersister();
        return new Write(createRow(owner, event.getAffectedOwnerIdOrNull()),
                role.substring(owner.getEntityName().length() + 1).split("\\.")[0], event.getAffectedOwnerOrNull());
    }
}
