package io.xalog.spring;

import io.xalog.spring.EntityState.PersistenceContext;
import jakarta.transaction.Status;
import jakarta.transaction.Synchronization;
import jakarta.transaction.TransactionSynchronizationRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.transaction.TransactionExecution;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.util.Assert;

/**
 * Enforces one rule: a write to a store and a change to an entity of the same thread have one outcome. A transaction
 * flushes only the entities that its own EntityManagers manage. So it may not write to a store while another one has
 * a change: one that a rollback has detached from the request, or one of a suspended EntityManager. Requires JPA.
 */
final class EntityChangeCheck {
    private final PersistenceUnitCheck unitCheck;
    private final TransactionSynchronizationRegistry registry;
    /** The innermost one. */
    private final ThreadLocal<TransactionEntities> suspendedTransaction = new ThreadLocal<>();

    /** owner is the transaction that will flush holder, or null. */
    private record SuspendedManager(EntityManagerHolder holder, TransactionEntities owner, List<EntityState> states) {
    }

    EntityChangeCheck(PersistenceUnitCheck unitCheck, TransactionSynchronizationRegistry registry) {
        this.unitCheck = unitCheck;
        this.registry = registry;
    }

    /** Must run once in the thread's transaction. execution is null if JTA began it. */
    void watchTransaction(TransactionExecution execution) {
        TransactionEntities entities = new TransactionEntities(execution);
        registry.putResource(this, entities);
        if (execution != null) {
            TransactionSynchronizationManager.registerSynchronization(entities);
        }
        if (!entities.initialStates.isEmpty() || !entities.suspendedManagers.isEmpty()) {
            registry.registerInterposedSynchronization(entities.new Completion());
        }
    }

    void recordXalogEnlistment() {
        if (registry.getResource(this) instanceof TransactionEntities entities) {
            entities.hasXalogBranch = true;
        }
    }

    private final class TransactionEntities implements TransactionSynchronization {
        private final TransactionEntities parent = suspendedTransaction.get();
        private final boolean isReadOnly = TransactionSynchronizationManager.isCurrentTransactionReadOnly();
        /** The EntityManagers that precede the transaction, with the entities that its rollback would detach. */
        private final Map<EntityManagerHolder, Supplier<List<EntityState>>> initialStates = new HashMap<>();
        private final List<SuspendedManager> suspendedManagers = new ArrayList<>();
        /** Those that this transaction flushes. */
        private final List<PersistenceContext> contexts = new ArrayList<>();
        /** The new baselines of detached entities, if the transaction commits their changes through managed copies. */
        private final Map<EntityState, EntityState> mergedStates = new IdentityHashMap<>();
        private List<EntityManagerHolder> holdersAtSuspension = List.of();
        private boolean hasXalogBranch;
        private boolean isCompleting;
        /** A property that an inner transaction changed before it failed. */
        private String failedChange;

        TransactionEntities(TransactionExecution execution) {
            for (EntityManagerHolder holder : BoundEntityManagers.listHolders(unitCheck)) {
                PersistenceContext context = EntityState.getContext(holder.getEntityManager());
                context.completeDelayedRollback();
                Supplier<List<EntityState>> supplier = context.captureStoredStates();
                // Only a flush replaces the stored values, so a read-only transaction need not copy them.
                List<EntityState> states = isReadOnly ? null : supplier.get();
                initialStates.put(holder, isReadOnly ? supplier : () -> states);
            }
            // A scope without a transaction, as with SUPPORTS, calls no listener, but has its EntityManagers suspended.
            Map<EntityManagerHolder, TransactionEntities> owners = new HashMap<>();
            BoundEntityManagers.listSuspendedHolders(execution, unitCheck).forEach(holder -> owners.put(holder, null));
            for (TransactionEntities outer = parent; outer != null; outer = outer.parent) {
                for (SuspendedManager manager : outer.suspendedManagers) {
                    owners.put(manager.holder, manager.owner);
                }
                for (EntityManagerHolder holder : outer.holdersAtSuspension) {
                    owners.put(holder, outer.isReadOnly || outer.isCompleting ? null : outer);
                }
            }
            owners.keySet().removeAll(initialStates.keySet());
            owners.forEach(this::addSuspendedManager);
        }

        /** The changes that precede this transaction belong to owner, if there is one. */
        private void addSuspendedManager(EntityManagerHolder holder, TransactionEntities owner) {
            if (holder.getEntityManager().isOpen()) {
                List<EntityState> states =
                        EntityState.getContext(holder.getEntityManager()).captureStoredStates().get();
                suspendedManagers.add(new SuspendedManager(holder, owner,
                        owner == null ? states : states.stream().map(EntityState::captureCurrentState).toList()));
            }
        }

        /** The other synchronizations unbind the EntityManagers. */
        @Override
        public int getOrder() {
            return HIGHEST_PRECEDENCE;
        }

        @Override
        public void suspend() {
            holdersAtSuspension = BoundEntityManagers.listHolders(unitCheck);
            suspendedTransaction.set(this);
        }

        @Override
        public void resume() {
            suspendedTransaction.set(parent);
        }

        @Override
        public void beforeCompletion() {
            isCompleting = true;
            if (registry.getTransactionStatus() != Status.STATUS_ACTIVE) {
                return;
            }
            if (failedChange != null) {
                // Spring only logs an exception from here.
                registry.registerInterposedSynchronization(new EntityManagerFactoryCheck.BeforeCompletion(() -> {
                    throw new IllegalStateException("an inner transaction with xalog changed " + failedChange
                            + " and did not commit, so this one would commit that change alone; load the entity"
                            + " inside the inner transaction");
                }));
            }
            if (!initialStates.isEmpty() || !suspendedManagers.isEmpty()) {
                addBoundContexts();
            }
        }

        private void addBoundContexts() {
            if (!isReadOnly) {
                BoundEntityManagers.listHolders(unitCheck).stream().map(EntityManagerHolder::getEntityManager)
                        .filter(manager -> manager.isOpen()).map(EntityState::getContext).forEach(contexts::add);
            }
        }

        private List<EntityManagerHolder> listKnownHolders() {
            List<EntityManagerHolder> holders = new ArrayList<>(initialStates.keySet());
            suspendedManagers.forEach(manager -> holders.add(manager.holder));
            return holders;
        }

        private void checkChanges() {
            if (!isCompleting) {
                addBoundContexts();
            }
            boolean hasWrites = hasXalogBranch && ReadOnlyCheck.hasStoreWrites();
            for (EntityManagerHolder holder : listKnownHolders()) {
                for (EntityState state : isReadOnly && !hasWrites ? List.<EntityState>of()
                        : DetachedEntities.listStates(holder)) {
                    String change = state.findDroppedChange(contexts);
                    checkChange(hasWrites ? change : null, "a rollback earlier in this request has detached");
                    if (change == null && state.hasChanged()) {
                        mergedStates.put(state, state.captureCurrentState());
                    }
                }
            }
            if (hasWrites) {
                suspendedManagers.forEach(manager -> manager.states.forEach(state ->
                        checkChange(state.findDroppedChange(contexts), "belongs to a suspended EntityManager")));
            }
        }

        private static void checkChange(String change, String reason) {
            Assert.state(change == null, () -> "this transaction has written to xalog, and would commit without the"
                    + " change to " + change + ", in an entity that " + reason + "; load the entity inside the"
                    + " transaction that changes it, or merge it there");
        }

        @Override
        public void afterCompletion(int status) {
            if (status == STATUS_COMMITTED) {
                return;
            }
            initialStates.keySet().forEach(
                    holder -> EntityState.getContext(holder.getEntityManager()).completeDelayedRollback());
            if (hasXalogBranch) {
                suspendedManagers.forEach(TransactionEntities::discardChanges);
            }
        }

        /** Keeps a later flush of manager from committing the changes of this failed transaction. */
        private static void discardChanges(SuspendedManager manager) {
            manager.states.stream().filter(EntityState::hasChanged).findFirst().ifPresent(state -> {
                if (manager.owner != null) {
                    manager.owner.failedChange = state.findDroppedChange(List.of());
                } else {
                    List<EntityState> states = manager.states;
                    manager.holder.getEntityManager().clear();
                    DetachedEntities.addStates(manager.holder, () -> states);
                }
            });
        }

        /** Unlike Spring's synchronizations, it also runs in a transaction that JTA began. */
        private final class Completion implements Synchronization {
            /** One that is registered during the completion follows the others, which may change entities or write. */
            @Override
            public void beforeCompletion() {
                registry.registerInterposedSynchronization(
                        new EntityManagerFactoryCheck.BeforeCompletion(TransactionEntities.this::checkChanges));
            }

            @Override
            public void afterCompletion(int status) {
                if (status != Status.STATUS_COMMITTED) {
                    initialStates.forEach(DetachedEntities::addStates);
                } else if (!mergedStates.isEmpty()) {
                    listKnownHolders().forEach(holder ->
                            DetachedEntities.replaceStates(holder, state -> mergedStates.getOrDefault(state, state)));
                }
            }
        }
    }
}
