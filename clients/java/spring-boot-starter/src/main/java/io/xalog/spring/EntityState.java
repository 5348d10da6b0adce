package io.xalog.spring;

import jakarta.persistence.EntityManager;
import jakarta.persistence.PersistenceException;
import java.util.List;
import java.util.function.Supplier;

/** An entity and its baseline: the values from which each difference is a change that a commit has yet to write. */
interface EntityState {
    /** A provider other than Hibernate exposes no values, so any of its entities may have changed. */
    PersistenceContext OTHER_PROVIDER =
            () -> () -> List.of(new Unknown("any property (the provider is not Hibernate)"));

    /** It counts as changed. */
    record Unknown(String description) implements EntityState {
        @Override
        public String findDroppedChange(List<PersistenceContext> contexts) {
            return description;
        }

        @Override
        public EntityState captureCurrentState() {
            return this;
        }
    }

    /** The entities of one EntityManager. It remains readable while a closed one waits for its transaction. */
    interface PersistenceContext {
        /** The result has the entities that are managed now, with their stored values at its evaluation. */
        Supplier<List<EntityState>> captureStoredStates();

        /** Whether it is known to have no entity and no proxy. */
        default boolean isEmpty() {
            return false;
        }

        /** Completes a rollback that the manager's timeout ran on another thread. */
        default void completeDelayedRollback() {
        }
    }

    static PersistenceContext getContext(EntityManager manager) {
        try {
            return OptionalLibraries.HAS_HIBERNATE ? HibernateEntities.unwrapContext(manager) : OTHER_PROVIDER;
        } catch (PersistenceException otherProvider) {
            return OTHER_PROVIDER;
        }
    }

    /** Names a changed property that has not also changed in a copy that one of contexts manages, or returns null. */
    String findDroppedChange(List<PersistenceContext> contexts);

    /** The same entity, with its current values as the baseline. */
    EntityState captureCurrentState();

    default boolean hasChanged() {
        return findDroppedChange(List.of()) != null;
    }
}
