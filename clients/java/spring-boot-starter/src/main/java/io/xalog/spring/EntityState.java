package io.xalog.spring;

import io.xalog.spring.EntityActivity.Row;
import jakarta.persistence.EntityManager;
import jakarta.persistence.PersistenceException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** An entity and its baseline: the values from which each difference is a change that a commit has yet to write. */
interface EntityState {
    /** A provider other than Hibernate exposes no values, so any of its entities may have changed. */
    PersistenceContext OTHER_PROVIDER =
            () -> () -> List.of(new Unknown("any property (the provider is not Hibernate)"));

    /** It counts as changed. */
    record Unknown(String description) implements EntityState {
        @Override
        public Object entity() {
            return this;
        }

        @Override
        public Row getRow() {
            return new Row(this, this);
        }

        @Override
        public String findDroppedChange(EntityActivity activity) {
            return description;
        }

        @Override
        public String findChange() {
            return description;
        }

        @Override
        public EntityState captureCurrentState() {
            return this;
        }
    }

    /** The entities of one EntityManager. It remains readable while a closed one waits for its transaction. */
    interface PersistenceContext {
        /** The result has the entities that are managed now. It reads their collections at its evaluation. */
        Supplier<List<EntityState>> captureStoredStates();

        default List<EntityState> captureCurrentStates() {
            return captureStoredStates().get();
        }

        /** Returns null unless entity, which may be null, is managed and writable. */
        default EntityState captureStoredState(Object entity) {
            return null;
        }

        /** The stored states of the entities that were loaded after the capture of knownStates. */
        default List<EntityState> captureNewStates(List<EntityState> knownStates) {
            return List.of();
        }

        /** Whether a flush writes the changes of entity. */
        default boolean isWritable(Object entity) {
            return false;
        }

        /** Whether it takes part in a transaction, which may be suspended. */
        default boolean isJoined() {
            return false;
        }

        /** Returns null if no lazy load can occur, or if the provider reports none. */
        default LazyLoads recordLazyLoads() {
            return null;
        }

        /** Whether it only waits for the completion of its transaction. */
        default boolean isClosed() {
            return false;
        }

        /** Whether it is known to have no entity and no proxy. */
        default boolean isEmpty() {
            return false;
        }

        /** Completes a rollback that the manager's timeout ran on another thread. */
        default void completeDelayedRollback() {
        }

        /** listener gets whether each later transaction that this context joins has committed. */
        default void addCompletionListener(Consumer<Boolean> listener) {
        }
    }

    static PersistenceContext getContext(EntityManager manager) {
        try {
            return OptionalLibraries.HAS_HIBERNATE ? HibernateEntities.unwrapContext(manager) : OTHER_PROVIDER;
        } catch (PersistenceException otherProvider) {
            return OTHER_PROVIDER;
        }
    }

    /** Returns null if manager is closed and will not flush. Hibernate's isOpen would join it to a transaction. */
    static PersistenceContext findOpenContext(EntityManager manager) {
        try {
            PersistenceContext context = getContext(manager);
            return context != OTHER_PROVIDER || manager.isOpen() ? context : null;
        } catch (IllegalStateException closedManager) {
            return null;
        }
    }

    Object entity();

    Row getRow();

    /** Names a changed property that activity has not saved, or returns null. */
    String findDroppedChange(EntityActivity activity);

    /** Names a changed property, or returns null. */
    String findChange();

    /** The same entity, with its current values as the baseline. */
    EntityState captureCurrentState();

    /** The same entity, with the current values of the properties in names as their baseline. */
    default EntityState captureCurrentValues(Set<String> names) {
        return this;
    }

    /** The properties in which the entity and copy, an instance of its row, have the same mutable object. */
    default Set<String> listSharedProperties(Object copy) {
        return Set.of();
    }

    /** The names of the changed properties. */
    default Set<String> listChanges() {
        return Set.of();
    }

    /** Like {@link #listChanges}, without inverse associations and embeddables that are empty instead of null. */
    default Set<String> listOwnedChanges() {
        return Set.of();
    }

    /**
     * Those of names that the entity has loaded, and whose value in copy differs from the baseline of reference.
     * Both belong to this row. A null copy differs in each property.
     */
    default Set<String> listOutdatedProperties(Set<String> names, EntityState reference, Object copy) {
        return Set.of();
    }

    /**
     * Those of names in which copy, which may be null, has the baseline, although the row had another value in
     * storedState. Both belong to this row.
     */
    default Set<String> listRestoredProperties(Set<String> names, EntityState storedState, Object copy) {
        return Set.of();
    }

    /** The entities and proxies to which the entity's loaded values refer. */
    default List<Object> listReferences() {
        return List.of();
    }

    /** A new map with the baseline of each property whose value may be compared with a later read of its column. */
    default Map<String, Object> getComparableBaseline() {
        return new HashMap<>();
    }

    /** Like {@link #getComparableBaseline}, for the current values of copy, or of the entity if copy is null. */
    default Map<String, Object> readComparableValues(Object copy) {
        return new HashMap<>();
    }

    default boolean hasChanged() {
        return findChange() != null;
    }
}
