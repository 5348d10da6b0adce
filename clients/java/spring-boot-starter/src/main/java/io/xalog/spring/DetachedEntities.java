package io.xalog.spring;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.springframework.orm.jpa.EntityManagerHolder;

/** The entities that rollbacks have detached from a request's EntityManager, and that its caller may still change. */
final class DetachedEntities {
    /** No value refers to its holder, so an entry ends with its request. */
    private static final Map<EntityManagerHolder, DetachedEntities> INSTANCES = new WeakHashMap<>();

    /** A timeout adds these on its own thread, which must not read the entities. */
    private final ConcurrentLinkedQueue<Supplier<List<EntityState>>> pendingStates = new ConcurrentLinkedQueue<>();
    private final List<EntityState> states = new ArrayList<>();

    private DetachedEntities() {
    }

    static void addStates(EntityManagerHolder holder, Supplier<List<EntityState>> states) {
        synchronized (INSTANCES) {
            INSTANCES.computeIfAbsent(holder, key -> new DetachedEntities()).pendingStates.add(states);
        }
    }

    /** Must run on the request's thread. */
    static List<EntityState> listStates(EntityManagerHolder holder) {
        return List.copyOf(getMutableStates(holder));
    }

    /** Must run on the request's thread. */
    static void replaceStates(EntityManagerHolder holder, UnaryOperator<EntityState> operator) {
        getMutableStates(holder).replaceAll(operator);
    }

    private static List<EntityState> getMutableStates(EntityManagerHolder holder) {
        DetachedEntities entities;
        synchronized (INSTANCES) {
            entities = INSTANCES.get(holder);
        }
        if (entities == null) {
            return new ArrayList<>();
        }
        while (!entities.pendingStates.isEmpty()) {
            entities.states.addAll(entities.pendingStates.remove().get());
        }
        return entities.states;
    }
}
