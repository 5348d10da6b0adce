package io.xalog.spring;

import com.arjuna.ats.jta.common.jtaPropertyManager;
import com.google.common.collect.Sets;
import io.xalog.spring.EntityState.PersistenceContext;
import jakarta.transaction.Status;
import jakarta.transaction.TransactionSynchronizationRegistry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What one transaction has merged and written, as the JPA provider reports it. Only this proves that it saves
 * a change: a managed copy may have another transaction's value. Only the transaction's thread may use an instance.
 */
final class EntityActivity {
    /** entityType identifies a factory's root entity, and key a row of it. */
    record Row(Object entityType, Object key) {
    }

    record Write(Row row, String propertyName, Object entity) {
    }

    private record Property(Object entityType, String name) {
    }

    /** The states of an instance and of its managed copy just after a merge. */
    private record Merge(EntityState state, EntityState copyState) {
    }

    private final Supplier<List<EntityState>> trackedStates;
    private final Function<Object, EntityState> newStateLookup;
    private final Function<Row, Object> suspendedEntityLookup;
    private final BiConsumer<Object, EntityState> mergeListener;
    /** All are null before the first event. Events of other types are ignored, so that a batch job uses no memory. */
    private Map<Object, EntityState> statesByEntity;
    private Set<Object> entityTypes;
    /** The instance through which the transaction has last written each tracked row, or null. */
    private Map<Row, Object> copiesByRow;
    /** Each instance through which the transaction has written a tracked row. */
    private final Map<Row, Set<Object>> writersByRow = new HashMap<>();
    private final Map<Row, Set<String>> writtenProperties = new HashMap<>();
    private final List<Supplier<Write>> pendingWrites = new ArrayList<>();
    private final Map<Object, EntityState> beginStates = new IdentityHashMap<>();
    private final Map<Object, EntityState> unflushedMerges = new IdentityHashMap<>();
    private final Map<Object, EntityState> flushedMerges = new IdentityHashMap<>();
    /** Includes the merges before a clear, which a query's automatic flush may have written without an event. */
    private final Map<Object, Merge> latestMerges = new IdentityHashMap<>();
    /** The instance that was last merged into each copy. */
    private final Map<Object, Object> originalsByCopy = new IdentityHashMap<>();
    /** By tracked instance, the stored state of the copy before its first merge, or null. */
    private final Map<Object, EntityState> storedCopyStates = new IdentityHashMap<>();
    /** By instance, the properties in which its merge has replaced the transaction's change to another copy. */
    private final Map<Object, Set<String>> overwrittenProperties = new IdentityHashMap<>();
    /** By merged row, the properties that a later deletion has discarded. */
    private final Map<Row, Set<String>> discardedProperties = new HashMap<>();
    /** The rows with an UPDATE or INSERT after a merge. A soft deletion would keep its values. */
    private final Set<Row> rowsWrittenAfterMerge = new HashSet<>();
    /** Those that a callback such as PreUpdate sets. It sets them again when an older instance is written. */
    private final Set<Property> callbackProperties = new HashSet<>();
    /** The values of the entity that the provider is flushing, or null if its row is not tracked. */
    private Object[] valuesBeforeCallbacks;
    /** If that entity is a copy, its changes since the merge. */
    private Set<String> changesBeforeCallbacks;
    private final Map<Object, String> copiedInserts = new IdentityHashMap<>();

    /**
     * trackedStates has the entities that precede the transaction. newStateLookup returns the state of one that it
     * has since loaded into a suspended EntityManager or got from an inner merge, or null. suspendedEntityLookup
     * returns a row's instance in such an EntityManager, or null. mergeListener gets each unmanaged entity before its
     * merge, with its tracked state or null.
     */
    EntityActivity(Supplier<List<EntityState>> trackedStates, Function<Object, EntityState> newStateLookup,
            Function<Row, Object> suspendedEntityLookup, BiConsumer<Object, EntityState> mergeListener) {
        this.trackedStates = trackedStates;
        this.newStateLookup = newStateLookup;
        this.suspendedEntityLookup = suspendedEntityLookup;
        this.mergeListener = mergeListener;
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
            copiesByRow = new HashMap<>();
            states.forEach(this::addToIndex);
        }
    }

    private void addToIndex(EntityState state) {
        Row row = state.getRow();
        statesByEntity.put(state.entity(), state);
        entityTypes.add(row.entityType);
        copiesByRow.putIfAbsent(row, null);
    }

    private EntityState findState(Object entity) {
        buildIndex();
        if (!statesByEntity.containsKey(entity)) {
            Optional.ofNullable(newStateLookup.apply(entity)).ifPresent(this::addToIndex);
        }
        return statesByEntity.get(entity);
    }

    /** A lazy load may have added row, which may be null, to a suspended EntityManager since the index was built. */
    private boolean isRowTracked(Row row) {
        buildIndex();
        if (row != null && !copiesByRow.containsKey(row)) {
            Optional.ofNullable(suspendedEntityLookup.apply(row)).ifPresent(this::findState);
        }
        return copiesByRow.containsKey(row);
    }

    boolean isTracked(Object entity) {
        return findState(entity) != null;
    }

    /** Whether the transaction has written a property in the row of entity, which must be tracked. */
    boolean hasWritten(Object entity, String name) {
        return listWrittenProperties(findState(entity).getRow()).contains(name);
    }

    /** entity is a new element that a merge copies, or its owner. Returns false if it is already known. */
    boolean addCopiedInsert(Object entity, String property) {
        return copiedInserts.putIfAbsent(entity, property) == null;
    }

    /** Returns the property, or null. */
    String findCopiedInsert(Object entity) {
        return copiedInserts.get(entity);
    }

    void recordCommit() {
        if (!copiedInserts.isEmpty()) {
            CopiedInserts.markEntities(copiedInserts);
        }
    }

    /** state has the values of its entity when the transaction began. */
    void addBeginState(EntityState state) {
        beginStates.put(state.entity(), state);
    }

    /** write may return null. It is evaluated after the flush, which gives a new collection its role. */
    void recordWrite(Supplier<Write> write) {
        pendingWrites.add(write);
    }

    /** copyLookup returns the stored state of a row's managed instance, or null. */
    void recordMergeStart(Object entity, Function<Row, EntityState> copyLookup) {
        EntityState state = findState(entity);
        mergeListener.accept(entity, state);
        if (state == null || state instanceof EntityState.Unknown) {
            return;
        }
        Set<String> names = new HashSet<>(listWrittenProperties(state.getRow()));
        EntityState copyState = copyLookup.apply(state.getRow());
        if (copyState != null) {
            names.addAll(copyState.listChanges());
        }
        Object copy = copyState == null ? copiesByRow.get(state.getRow()) : copyState.entity();
        listOutdatedProperties(state, getLatestState(state), names, copy)
                .forEach(name -> overwrittenProperties.computeIfAbsent(entity, key -> new TreeSet<>()).add(name));
        discardedProperties.put(state.getRow(), Set.of());
    }

    void recordUpdateOrInsert(Supplier<Row> row) {
        if (!discardedProperties.isEmpty() && discardedProperties.containsKey(row.get())) {
            rowsWrittenAfterMerge.add(row.get());
        }
    }

    /** names supplies the properties whose values have no effect on what the deletion removes. */
    void recordDeletion(Supplier<Row> row, Supplier<Set<String>> names) {
        if (!discardedProperties.isEmpty()) {
            discardedProperties.computeIfPresent(row.get(), (key, oldNames) -> names.get());
        }
    }

    /** Whether the transaction has merged entity and then deleted its row, without writing the property. */
    boolean isDiscarded(Object entity, String name) {
        EntityState state = statesByEntity == null ? null : statesByEntity.get(entity);
        return state != null && !rowsWrittenAfterMerge.contains(state.getRow())
                && discardedProperties.getOrDefault(state.getRow(), Set.of()).contains(name);
    }

    /** Each update of row sets the property, whatever value the instance has. */
    void recordGeneratedProperty(Row row, String name) {
        callbackProperties.add(new Property(row.entityType, name));
    }

    /** Must precede a merge of entity. copyState supplies the stored state of the merge's target, or null. */
    void recordStoredCopy(Object entity, Supplier<EntityState> copyState) {
        if (!storedCopyStates.containsKey(entity) && isTracked(entity)) {
            storedCopyStates.put(entity, copyState.get());
        }
    }

    /** copyState supplies the current state of the merge's result, or null if no flush will write that. */
    void recordMerge(Object entity, Supplier<EntityState> copyState) {
        EntityState state = findState(entity);
        if (state != null) {
            Merge merge = new Merge(state.captureCurrentState(), copyState.get());
            if (merge.copyState != null) {
                latestMerges.put(entity, merge);
                unflushedMerges.put(entity, merge.state);
                originalsByCopy.put(merge.copyState.entity(), entity);
            }
        }
    }

    void recordCallbackStart(Object entity, Supplier<Row> row, Supplier<Object[]> values) {
        buildIndex();
        boolean mayHaveOtherCopy = !statesByEntity.containsKey(entity) || statesByEntity.size() > copiesByRow.size();
        valuesBeforeCallbacks = mayHaveOtherCopy && isRowTracked(row.get()) ? values.get() : null;
        Merge merge = latestMerges.get(originalsByCopy.get(entity));
        changesBeforeCallbacks =
                merge == null || merge.copyState.entity() != entity ? null : merge.copyState.listChanges();
    }

    void recordCallbackEnd(Object entity, Supplier<Row> row, String[] names, Supplier<Object[]> values) {
        if (changesBeforeCallbacks != null) {
            // A callback may change an embeddable in place. Unlike an exemption, this keeps a later change visible.
            latestMerges.computeIfPresent(originalsByCopy.get(entity), (original, merge) -> new Merge(merge.state,
                    merge.copyState.captureCurrentValues(
                            Sets.difference(merge.copyState.listChanges(), changesBeforeCallbacks))));
            changesBeforeCallbacks = null;
        }
        Object[] oldValues = valuesBeforeCallbacks;
        valuesBeforeCallbacks = null;
        if (oldValues != null) {
            Object[] newValues = values.get();
            // The flush itself replaces a plain collection with its own.
            IntStream.range(0, Math.min(oldValues.length, newValues.length))
                    .filter(index -> !(newValues[index] instanceof Collection || newValues[index] instanceof Map)
                            && !Objects.equals(oldValues[index], newValues[index]))
                    .forEach(index -> callbackProperties.add(new Property(row.get().entityType, names[index])));
        }
    }

    void recordFlush(PersistenceContext context) {
        flushedMerges.putAll(unflushedMerges);
        unflushedMerges.clear();
        // A merge shares mutable values, so the flush of a copy also saves their later changes in the original.
        flushedMerges.replaceAll((entity, state) -> {
            Object copy = latestMerges.get(entity).copyState.entity();
            return context.isWritable(copy) ? state.captureCurrentValues(state.listSharedProperties(copy)) : state;
        });
        resolveWrites();
    }

    void recordClear() {
        unflushedMerges.clear();
        resolveWrites();
    }

    private void resolveWrites() {
        for (Supplier<Write> supplier : pendingWrites) {
            Write write = supplier.get();
            if (write != null && (isRowTracked(write.row) || entityTypes.contains(write.row.entityType))) {
                writtenProperties.computeIfAbsent(write.row, row -> new HashSet<>()).add(write.propertyName);
                if (copiesByRow.containsKey(write.row)) {
                    copiesByRow.put(write.row, write.entity);
                    writersByRow.computeIfAbsent(write.row, row -> Sets.newIdentityHashSet()).add(write.entity);
                }
            }
        }
        pendingWrites.clear();
    }

    /** The values of state's entity at its latest flushed merge, or else state. */
    EntityState getMergedState(EntityState state) {
        return flushedMerges.isEmpty() ? state : flushedMerges.getOrDefault(state.entity(), state);
    }

    /** The values of state's entity at its latest merge, or else when the transaction began, or else state. */
    EntityState getLatestState(EntityState state) {
        Merge merge = latestMerges.get(state.entity());
        return merge == null ? beginStates.getOrDefault(state.entity(), state) : merge.state;
    }

    Set<String> listWrittenProperties(Row row) {
        resolveWrites();
        return writtenProperties.getOrDefault(row, Set.of());
    }

    /** The comparable values that the transaction has written to the row of state. */
    Map<String, Object> readWrittenValues(EntityState state) {
        Set<String> names = listWrittenProperties(state.getRow());
        Map<String, Object> values = state.readComparableValues(copiesByRow.get(state.getRow()));
        values.keySet().retainAll(names);
        return values;
    }

    /** The written properties whose values state's entity lacks. Unless it was merged, it has those of reference. */
    Set<String> listOutdatedProperties(EntityState state, EntityState reference) {
        Set<String> names = listWrittenProperties(state.getRow());
        return listOutdatedProperties(state, reference, names, copiesByRow.get(state.getRow()));
    }

    /** A merge gives new associated entities their identifiers only in the copy, so that is the better reference. */
    private Set<String> listOutdatedProperties(
            EntityState state, EntityState reference, Set<String> names, Object copy) {
        Merge merge = latestMerges.get(state.entity());
        return state.listOutdatedProperties(names, merge == null ? reference : merge.copyState, copy).stream()
                .filter(name -> !callbackProperties.contains(new Property(state.getRow().entityType, name)))
                .collect(Collectors.toSet());
    }

    /** Names a property in which a merge of state's entity has undone this transaction's change, or returns null. */
    String findOverwrittenProperty(EntityState state) {
        return overwrittenProperties.getOrDefault(state.entity(), Set.of()).stream()
                .filter(name -> !isDiscarded(state.entity(), name)).findFirst().orElse(null);
    }

    /** The properties in which a merge of state's entity has replaced another writer's value with the baseline. */
    Set<String> listRestoredProperties(EntityState state) {
        EntityState storedState = storedCopyStates.get(state.entity());
        if (storedState == null) {
            return Set.of();
        }
        Set<String> names = listWrittenProperties(state.getRow());
        // The entity's own flush has replaced its baseline.
        return hasFlushed(state) ? Set.of()
                : state.listRestoredProperties(names, storedState, copiesByRow.get(state.getRow()));
    }

    /** Whether the transaction has written the row through state's entity itself. */
    private boolean hasFlushed(EntityState state) {
        resolveWrites();
        return writersByRow.getOrDefault(state.getRow(), Set.of()).contains(state.entity());
    }

    /** Whether the transaction has flushed state's entity, and a callback or a generator sets the property. */
    boolean isSetByOwnFlush(EntityState state, String name) {
        return hasFlushed(state) && callbackProperties.contains(new Property(state.getRow().entityType, name));
    }

    /** Whether the transaction has written state's entity and another instance that may have other values. */
    boolean hasConflictingWrites(EntityState state) {
        resolveWrites();
        Set<Object> writers = writersByRow.isEmpty() ? null : writersByRow.get(state.getRow());
        if (writers == null || writers.size() == 1 || !writers.contains(state.entity())) {
            return false;
        }
        Merge merge = latestMerges.get(state.entity());
        return merge == null || writers.size() > 2 || !writers.contains(merge.copyState.entity())
                || Stream.of(merge.state, merge.copyState).flatMap(merged -> merged.listChanges().stream())
                        .anyMatch(name -> !callbackProperties.contains(new Property(state.getRow().entityType, name)));
    }

    /** The current state of the result of the latest merge of state's entity, which must have been merged. */
    EntityState captureMergeResult(EntityState state) {
        return latestMerges.get(state.entity()).copyState.captureCurrentState();
    }

    boolean hasMerged(EntityState state) {
        return latestMerges.containsKey(state.entity());
    }

    boolean hasSavedChanges() {
        resolveWrites();
        return !writtenProperties.isEmpty() || !latestMerges.isEmpty();
    }
}
