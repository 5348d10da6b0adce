package io.xalog.spring;

import com.google.common.collect.MapMaker;
import io.xalog.spring.HibernateEntities.ManagedEntity;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.hibernate.engine.spi.SessionImplementor;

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
    private final Supplier<List<EntityState>> initialSupplier;
    private final List<ManagedEntity> loadedEntities = new ArrayList<>();

    /** Must run when the transaction begins. Ends an earlier recording of context. */
    LazyLoads(HibernateEntities context) {
        this.context = context;
        initialProxies = context.listProxies();
        initialSupplier = context.captureStoredStates();
        RECORDINGS.put(context.session(), this);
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
        Deque<Object> references = new ArrayDeque<>(initialProxies);
        initialStates.forEach(state -> references.addAll(state.listReferences()));
        while (!references.isEmpty()) {
            EntityState state = loadedStates.remove(HibernateEvents.findInstance(references.remove()));
            if (state != null) {
                states.add(state);
                references.addAll(state.listReferences());
            }
        }
        return states;
    }
}
