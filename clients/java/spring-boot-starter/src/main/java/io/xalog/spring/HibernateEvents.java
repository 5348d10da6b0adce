package io.xalog.spring;

import io.xalog.spring.EntityActivity.Row;
import io.xalog.spring.EntityActivity.Write;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.IntStream;
import org.hibernate.engine.spi.EntityKey;
import org.hibernate.engine.spi.SessionFactoryImplementor;
import org.hibernate.event.service.spi.EventListenerRegistry;
import org.hibernate.event.spi.AbstractCollectionEvent;
import org.hibernate.event.spi.ClearEvent;
import org.hibernate.event.spi.ClearEventListener;
import org.hibernate.event.spi.EventType;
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
import org.hibernate.event.spi.PostUpdateEvent;
import org.hibernate.event.spi.PostUpdateEventListener;
import org.hibernate.persister.entity.EntityPersister;

/** Reports a factory's events to the {@link EntityActivity} of the thread's transaction. Requires Hibernate. */
record HibernateEvents(SessionFactoryImplementor factory) implements MergeEventListener, FlushEventListener,
        ClearEventListener, PostUpdateEventListener, PostCollectionRecreateEventListener,
        PostCollectionRemoveEventListener, PostCollectionUpdateEventListener {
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
        registry.getEventListenerGroup(EventType.FLUSH).appendListener(this);
        registry.getEventListenerGroup(EventType.CLEAR).appendListener(this);
        registry.getEventListenerGroup(EventType.POST_UPDATE).appendListener(this);
        registry.getEventListenerGroup(EventType.POST_COLLECTION_RECREATE).appendListener(this);
        registry.getEventListenerGroup(EventType.POST_COLLECTION_REMOVE).appendListener(this);
        registry.getEventListenerGroup(EventType.POST_COLLECTION_UPDATE).appendListener(this);
    }

    static Row createRow(EntityPersister persister, Object identifier) {
        return new Row(new EntityType(persister.getFactory(), persister.getRootEntityName()),
                new EntityKey(identifier, persister));
    }

    @Override
    public void onMerge(MergeEvent event) {
        EntityActivity.publishEvent(activity -> activity.recordMerge(event.getEntity()));
    }

    /** A cascaded merge. */
    @Override
    public void onMerge(MergeEvent event, MergeContext context) {
        onMerge(event);
    }

    @Override
    public void onFlush(FlushEvent event) {
        EntityActivity.publishEvent(EntityActivity::recordFlush);
    }

    @Override
    public void onClear(ClearEvent event) {
        EntityActivity.publishEvent(EntityActivity::recordClear);
    }

    /** Without a snapshot, as after the native API's reattachment, Hibernate writes every property. */
    @Override
    public void onPostUpdate(PostUpdateEvent event) {
        EntityActivity.publishEvent(activity -> {
            String[] names = event.getPersister().getPropertyNames();
            Row row = createRow(event.getPersister(), event.getId());
            int[] indexes = event.getDirtyProperties();
            (indexes == null ? IntStream.range(0, names.length) : IntStream.of(indexes))
                    .forEach(index -> activity.recordWrite(() -> new Write(row, names[index])));
        });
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
            EntityActivity.publishEvent(activity -> activity.recordWrite(() -> createCollectionWrite(
                    role == null ? event.getCollection().getRole() : role, event.getAffectedOwnerIdOrNull())));
        }
    }

    /** A role consists of the owner's entity name and the path of the property. */
    private Write createCollectionWrite(String role, Object ownerIdentifier) {
        if (role == null) {
            return null;
        }
        EntityPersister owner = factory.getMappingMetamodel().getCollectionDescriptor(role).getOwnerEntityPersister();
        return new Write(createRow(owner, ownerIdentifier),
                role.substring(owner.getEntityName().length() + 1).split("\\.")[0]);
    }
}
