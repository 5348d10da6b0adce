package io.xalog.spring;

import io.xalog.spring.EntityState.PersistenceContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The entities that one transaction loads into an earlier EntityManager, and that its caller can reach through an
 * earlier entity or proxy. After a rollback they are detached like those, and the caller may still change them.
 */
final class LazyLoads {
    private final PersistenceContext context;
    private final List<Object> initialProxies;
    private final boolean wasEmpty;
    private Supplier<List<EntityState>> finalStates = List::of;

    /** Must run when the transaction begins. */
    LazyLoads(PersistenceContext context) {
        this.context = context;
        initialProxies = context.listProxies();
        wasEmpty = context.isEmpty();
    }

    /** Must precede the completion, because a rollback clears the context. */
    void captureFinalStates() {
        if (!wasEmpty && context != EntityState.OTHER_PROVIDER) {
            finalStates = context.captureStoredStates();
        }
    }

    /** initialStates has the entities that precede the transaction, which the result omits. */
    List<EntityState> listStates(List<EntityState> initialStates) {
        Map<Object, EntityState> loadedStates = new IdentityHashMap<>();
        finalStates.get().forEach(state -> loadedStates.put(state.entity(), state));
        initialStates.forEach(state -> loadedStates.remove(state.entity()));
        List<EntityState> states = new ArrayList<>();
        Deque<Object> references = new ArrayDeque<>(initialProxies);
        if (!loadedStates.isEmpty()) {
            initialStates.forEach(state -> references.addAll(state.listReferences()));
        }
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
