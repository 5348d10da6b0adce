package io.xalog.spring;

import io.xalog.spring.EntityState.PersistenceContext;
import jakarta.persistence.EntityManager;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.springframework.orm.jpa.EntityManagerHolder;

/**
 * The entities that rollbacks have detached from a request's EntityManager, and the copies that inner merges of its
 * entities have returned. The caller may still change both.
 * Except for {@link #addStates}, the methods must run on the request's thread.
 */
final class DetachedEntities {
    /** No value refers to its holder, so an entry ends with its request. */
    private static final Map<EntityManagerHolder, DetachedEntities> INSTANCES = new WeakHashMap<>();

    /** A timeout adds these on its own thread, which must not read the entities. */
    private final ConcurrentLinkedQueue<Supplier<List<EntityState>>> pendingStates = new ConcurrentLinkedQueue<>();
    private final List<EntityState> states = new ArrayList<>();
    /** The baselines of managed entities whose changes an inner transaction has saved, until their next flush. */
    private final Map<Object, EntityState> savedStates = new IdentityHashMap<>();
    /** Maps each result of an inner merge in states to the instance that was merged. */
    private final Map<Object, Object> originalsByCopy = new IdentityHashMap<>();
    /** What the rollback of a transaction that has no other tracking would detach, or null. */
    private final AtomicReference<Supplier<List<EntityState>>> unwatchedStates = new AtomicReference<>();
    private final AtomicReference<LazyLoads> lazyLoads = new AtomicReference<>();
    private List<EntityState> beginStates = List.of();
    private boolean hasCompletionListener;
    /** The holder's EntityManager, if a completing transaction has been suspended. Otherwise null. */
    private EntityManager releasedManager;

    private DetachedEntities() {
    }

    static DetachedEntities getInstance(EntityManagerHolder holder) {
        synchronized (INSTANCES) {
            return INSTANCES.computeIfAbsent(holder, key -> new DetachedEntities());
        }
    }

    void setReleasedManager(EntityManager manager) {
        releasedManager = manager;
    }

    EntityManager getReleasedManager() {
        return releasedManager;
    }

    void addStates(Supplier<List<EntityState>> supplier) {
        pendingStates.add(supplier);
    }

    /** copyState has the committed values of the result of an inner transaction's merge of original. */
    void addMergeResult(EntityState copyState, Object original) {
        if (originalsByCopy.putIfAbsent(copyState.entity(), original) == null) {
            getMutableStates().add(copyState);
        }
    }

    /** Returns null unless entity is the result of an inner merge. */
    EntityState findMergeResult(Object entity) {
        return !originalsByCopy.containsKey(entity) ? null
                : states.stream().filter(state -> state.entity() == entity).findFirst().orElse(null);
    }

    /** A change to a mutable value that a merge's result shares with its original is checked only in the original. */
    void updateSharedBaselines() {
        replaceStates(state -> originalsByCopy.containsKey(state.entity())
                ? state.captureCurrentValues(state.listSharedProperties(originalsByCopy.get(state.entity()))) : state);
    }

    /** Adds the entities that context has now, if the next transaction that it joins rolls back. */
    void watchNextCompletion(PersistenceContext context) {
        unwatchedStates.set(context.captureStoredStates());
        watchLazyLoads(context);
    }

    /** Adds the {@link LazyLoads} of the transaction that begins, if context joins it and it rolls back. */
    void watchLazyLoads(PersistenceContext context) {
        if (!context.isJoined()) {
            lazyLoads.set(context.recordLazyLoads());
        }
        if (!hasCompletionListener) {
            hasCompletionListener = true;
            context.addCompletionListener(isCommitted -> {
                Supplier<List<EntityState>> supplier = unwatchedStates.getAndSet(null);
                if (supplier != null && !isCommitted) {
                    addStates(supplier);
                }
                LazyLoads loads = lazyLoads.getAndSet(null);
                if (loads != null) {
                    loads.stopRecording();
                    if (!isCommitted) {
                        addStates(loads::listStates);
                    }
                }
            });
        }
    }

    void cancelCompletionWatch() {
        unwatchedStates.set(null);
    }

    List<EntityState> listStates() {
        return List.copyOf(getMutableStates());
    }

    void replaceStates(UnaryOperator<EntityState> operator) {
        getMutableStates().replaceAll(operator);
    }

    private List<EntityState> getMutableStates() {
        while (!pendingStates.isEmpty()) {
            states.addAll(applySavedStates(pendingStates.remove().get()));
        }
        return states;
    }

    List<EntityState> applySavedStates(List<EntityState> storedStates) {
        return savedStates.isEmpty() ? storedStates
                : storedStates.stream().map(state -> savedStates.getOrDefault(state.entity(), state)).toList();
    }

    void addSavedState(EntityState state) {
        savedStates.put(state.entity(), state);
    }

    void clearSavedStates() {
        getMutableStates();
        savedStates.clear();
    }

    List<EntityState> captureCurrentStates() {
        return getMutableStates().stream().map(EntityState::captureCurrentState).toList();
    }

    /** Must run when a JTA transaction begins, whose checks may start only at its first session. */
    void captureBeginStates() {
        beginStates = captureCurrentStates();
    }

    List<EntityState> getBeginStates() {
        return beginStates;
    }
}
