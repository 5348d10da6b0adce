package io.xalog.spring;

import com.google.common.collect.MapMaker;
import io.xalog.spring.HibernateEntities.ManagedEntity;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.hibernate.engine.spi.EntityEntry;
import org.hibernate.engine.spi.SessionImplementor;
import org.hibernate.engine.spi.Status;
import org.hibernate.persister.entity.EntityPersister;

/**
 * The entities that one transaction loads into an earlier EntityManager, and that its caller can reach through an
 * earlier entity or proxy. After a rollback they are detached like those, and the caller may still change them.
 * Requires Hibernate.
 */
final class LazyLoads {
    /** The keys are sessions. A value refers to its key, and lasts only while {@link DetachedEntities} has it. */
    private static final Map<SessionImplementor, LazyLoads> RECORDINGS =
            new MapMaker().weakKeys().weakValues().makeMap();
    private static final int MIN_PRUNED_COUNT = 1000;

    private final HibernateEntities context;
    private final List<Object> initialProxies;
    /** Only a rollback needs them in a map, which is too expensive to build for each transaction. */
    private final List<Map.Entry<Object, EntityEntry>> initialReadOnlyEntries;
    /** A read-only entity has no state, but may refer to a writable one. The keys are compared by identity. */
    private final Map<Object, EntityPersister> readOnlyEntities = new MapMaker().weakKeys().makeMap();
    private final Supplier<List<EntityState>> initialSupplier;
    private final List<ManagedEntity> loadedEntities = new ArrayList<>();

    /** Must run when the transaction begins. Ends an earlier recording of context. */
    LazyLoads(HibernateEntities context) {
        this.context = context;
        initialProxies = listProxies(context.session());
        initialReadOnlyEntries = listReadOnlyEntries(context.session());
        initialSupplier = context.captureStoredStates();
        RECORDINGS.put(context.session(), this);
    }

    private static List<Object> listProxies(SessionImplementor session) {
        try {
            return Stream.ofNullable(session.getPersistenceContextInternal().getEntityHoldersByKey())
                    .flatMap(holders -> holders.values().stream()).map(holder -> holder.getProxy())
                    .filter(Objects::nonNull).toList();
        } catch (LinkageError missingMethod) {
            return List.of();
        }
    }

    /** They have no stored values, and so no state. */
    private static List<Map.Entry<Object, EntityEntry>> listReadOnlyEntries(SessionImplementor session) {
        return Stream.of(session.getPersistenceContextInternal().reentrantSafeEntityEntries())
                .filter(pair -> pair.getValue().getStatus() == Status.READ_ONLY).toList();
    }

    static void recordLoad(SessionImplementor session, Object entity) {
        LazyLoads loads = RECORDINGS.get(session);
        if (loads != null) {
            var entries = session.getPersistenceContextInternal();
            // A batch job may detach what it has read.
            if (loads.loadedEntities.size() > MIN_PRUNED_COUNT + 2 * entries.getNumberOfManagedEntities()) {
                loads.loadedEntities.removeIf(managed -> !entries.isEntryFor(managed.entity()));
            }
            Optional.ofNullable(loads.context.findManagedEntity(entity)).ifPresent(loads.loadedEntities::add);
            Optional.ofNullable(entries.getEntry(entity)).filter(entry -> entry.getStatus() == Status.READ_ONLY)
                    .ifPresent(entry -> loads.readOnlyEntities.put(entity, entry.getPersister()));
        }
    }

    void stopRecording() {
        RECORDINGS.remove(context.session(), this);
    }

    /** Omits the entities that precede the transaction. */
    List<EntityState> listStates() {
        List<EntityState> initialStates = loadedEntities.isEmpty() ? List.of() : initialSupplier.get();
        Map<Object, EntityState> loadedStates = new IdentityHashMap<>();
        HibernateEntities.captureLoadedStates(loadedEntities).forEach(state -> loadedStates.put(state.entity(), state));
        initialStates.forEach(state -> loadedStates.remove(state.entity()));
        List<EntityState> states = new ArrayList<>();
        Map<Object, EntityPersister> unvisitedEntities = new IdentityHashMap<>(readOnlyEntities);
        Deque<Object> references = new ArrayDeque<>(initialProxies);
        initialReadOnlyEntries.forEach(pair -> {
            references.add(pair.getKey());
            unvisitedEntities.put(pair.getKey(), pair.getValue().getPersister());
        });
        initialStates.forEach(state -> references.addAll(state.listReferences()));
        while (!references.isEmpty()) {
            Object entity = HibernateEvents.findInstance(references.remove());
            EntityState state = loadedStates.remove(entity);
            if (state != null) {
                states.add(state);
                references.addAll(state.listReferences());
            } else if (unvisitedEntities.containsKey(entity)) {
                references.addAll(HibernateEntities.listReferences(unvisitedEntities.remove(entity), entity));
            }
        }
        return states;
    }
}
