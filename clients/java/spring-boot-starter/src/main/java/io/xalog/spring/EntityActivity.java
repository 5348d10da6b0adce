package io.xalog.spring;

import com.arjuna.ats.jta.common.jtaPropertyManager;
import jakarta.transaction.Status;
import jakarta.transaction.TransactionSynchronizationRegistry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What one transaction has merged and written, as the JPA provider reports it. Only this proves that it saves
 * a change: a managed copy may have another transaction's value. Only the transaction's thread may use an instance.
 */
final class EntityActivity {
    /** entityType identifies a factory's root entity, and key a row of it. */
    record Row(Object entityType, Object key) {
    }

    record Write(Row row, String propertyName) {
    }

    private record Property(Object entityType, String name) {
    }

    private final Supplier<List<EntityState>> trackedStates;
    /** Both are null before the first event. Events of other types are ignored, so that a batch job uses no memory. */
    private Map<Object, EntityState> statesByEntity;
    private Set<Object> entityTypes;
    private final Set<Row> writtenRows = new HashSet<>();
    private final Map<Property, Set<Row>> rowsByProperty = new HashMap<>();
    private final List<Supplier<Write>> pendingWrites = new ArrayList<>();
    private final Map<Object, EntityState> unflushedMerges = new IdentityHashMap<>();
    private final Map<Object, EntityState> flushedMerges = new IdentityHashMap<>();
    /** Includes the merges before a clear, which a query's automatic flush may have written without an event. */
    private final Set<Object> mergedEntities = Collections.newSetFromMap(new IdentityHashMap<>());

    /** trackedStates has the entities that precede the transaction. */
    EntityActivity(Supplier<List<EntityState>> trackedStates) {
        this.trackedStates = trackedStates;
    }

    /** The checks of several contexts may watch one transaction. */
    private record Subscription(EntityActivity activity, Subscription next) {
    }

    /** Subscribes to the events of the thread's transaction. */
    void subscribeToEvents(TransactionSynchronizationRegistry registry) {
        registry.putResource(Subscription.class,
                new Subscription(this, (Subscription) registry.getResource(Subscription.class)));
    }

    static void publishEvent(Consumer<EntityActivity> event) {
        for (Subscription subscription = findSubscription(); subscription != null; subscription = subscription.next) {
            event.accept(subscription.activity);
        }
    }

    private static Subscription findSubscription() {
        TransactionSynchronizationRegistry registry =
                jtaPropertyManager.getJTAEnvironmentBean().getTransactionSynchronizationRegistry();
        try {
            return registry.getTransactionStatus() == Status.STATUS_ACTIVE
                    ? (Subscription) registry.getResource(Subscription.class) : null;
        } catch (IllegalStateException concurrentTimeout) {
            return null;
        }
    }

    private void buildIndex() {
        if (statesByEntity == null) {
            List<EntityState> states = trackedStates.get();
            statesByEntity = new IdentityHashMap<>(states.size());
            entityTypes = new HashSet<>();
            for (EntityState state : states) {
                statesByEntity.put(state.entity(), state);
                entityTypes.add(state.getRow().entityType);
            }
        }
    }

    private EntityState findState(Object entity) {
        buildIndex();
        return statesByEntity.get(entity);
    }

    private boolean isTracked(Row row) {
        buildIndex();
        return entityTypes.contains(row.entityType);
    }

    /** write may return null. It is evaluated after the flush, which gives a new collection its role. */
    void recordWrite(Supplier<Write> write) {
        pendingWrites.add(write);
    }

    void recordMerge(Object entity) {
        EntityState state = findState(entity);
        if (state != null) {
            mergedEntities.add(entity);
            unflushedMerges.put(entity, state.captureCurrentState());
        }
    }

    void recordFlush() {
        flushedMerges.putAll(unflushedMerges);
        unflushedMerges.clear();
        resolveWrites();
    }

    void recordClear() {
        unflushedMerges.clear();
        resolveWrites();
    }

    private void resolveWrites() {
        for (Supplier<Write> supplier : pendingWrites) {
            Write write = supplier.get();
            if (write != null && isTracked(write.row)) {
                writtenRows.add(write.row);
                rowsByProperty.computeIfAbsent(new Property(write.row.entityType, write.propertyName),
                        property -> new HashSet<>()).add(write.row);
            }
        }
        pendingWrites.clear();
    }

    /** The values of state's entity at its latest flushed merge, or else state. */
    EntityState getMergedState(EntityState state) {
        return flushedMerges.isEmpty() ? state : flushedMerges.getOrDefault(state.entity(), state);
    }

    /** The rows of entityType in which the transaction has written propertyName. */
    Set<Row> listWrittenRows(Object entityType, String propertyName) {
        resolveWrites();
        return rowsByProperty.getOrDefault(new Property(entityType, propertyName), Set.of());
    }

    boolean hasMerged(EntityState state) {
        return mergedEntities.contains(state.entity());
    }

    boolean hasWritten(Row row) {
        resolveWrites();
        return writtenRows.contains(row);
    }

    boolean hasSavedChanges() {
        resolveWrites();
        return !writtenRows.isEmpty() || !flushedMerges.isEmpty();
    }
}
