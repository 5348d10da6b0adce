package io.xalog.spring;

import io.xalog.spring.EntityActivity.Row;
import io.xalog.spring.EntityState.PersistenceContext;
import jakarta.persistence.EntityManager;
import jakarta.transaction.Status;
import jakarta.transaction.Synchronization;
import jakarta.transaction.TransactionSynchronizationRegistry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.transaction.TransactionExecution;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.util.Assert;

/**
 * Enforces one rule: a write to a store and a change to an entity of the same thread have one outcome. A transaction
 * flushes only the entities that its own EntityManagers manage. So it may not write to a store while another one has
 * a change: one that a rollback has detached from the request, or one of a suspended EntityManager. The only
 * exception is a change that the transaction itself has merged or written. Requires JPA.
 */
final class EntityChangeCheck {
    private final PersistenceUnitCheck unitCheck;
    private final TransactionSynchronizationRegistry registry;
    /** The innermost one. */
    private final ThreadLocal<TransactionEntities> suspendedTransaction = new ThreadLocal<>();

    /** owner is the transaction that will flush holder, or null. */
    private record SuspendedManager(EntityManagerHolder holder, TransactionEntities owner, List<EntityState> states) {
        /** Includes the entities that the transaction has loaded into holder through its proxies and collections. */
        List<EntityState> listStates() {
            PersistenceContext context = findContext(holder);
            List<EntityState> newStates = context == null ? List.of() : context.captureNewStates(states);
            List<EntityState> allStates =
                    newStates.isEmpty() ? states : Stream.concat(states.stream(), newStates.stream()).toList();
            return owner == null ? DetachedEntities.getInstance(holder).applySavedStates(allStates) : allStates;
        }

        /** Returns null unless holder manages entity. */
        EntityState captureStoredState(Object entity) {
            PersistenceContext context = findContext(holder);
            return context == null ? null : context.captureStoredState(entity);
        }
    }

    EntityChangeCheck(PersistenceUnitCheck unitCheck, TransactionSynchronizationRegistry registry) {
        this.unitCheck = unitCheck;
        this.registry = registry;
    }

    /** Returns null if the EntityManager of holder is closed and will not flush. */
    private static PersistenceContext findContext(EntityManagerHolder holder) {
        try {
            return EntityState.findOpenContext(holder.getEntityManager());
        } catch (IllegalStateException emptyHolder) {
            // Spring 7 removes an EntityManager from its holder when it closes it.
            EntityManager manager = DetachedEntities.getInstance(holder).getReleasedManager();
            return manager == null ? null : EntityState.findOpenContext(manager);
        }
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
            if (!entities.isReadOnly) {
                entities.activity.subscribeToEvents(registry);
            }
        }
    }

    /** Must run while any JTA transaction begins. {@link #watchTransaction} may never follow. */
    void watchRollback() {
        for (EntityManagerHolder holder : BoundEntityManagers.listHolders(unitCheck)) {
            PersistenceContext context = findContext(holder);
            if (context != null && !holder.isSynchronizedWithTransaction()) {
                context.completeDelayedRollback();
                DetachedEntities.getInstance(holder).watchNextCompletion(context);
                DetachedEntities.getInstance(holder).captureBeginStates();
            }
        }
    }

    /** Whether a bound or suspended EntityManager of the thread may have an entity or proxy, even a detached one. */
    boolean mayHaveEarlierEntities() {
        List<EntityManagerHolder> holders = new ArrayList<>(BoundEntityManagers.listAllHolders());
        for (TransactionEntities outer = suspendedTransaction.get(); outer != null; outer = outer.parent) {
            holders.addAll(outer.holdersAtSuspension);
            holders.addAll(outer.listKnownHolders());
        }
        return holders.stream().anyMatch(holder -> {
            PersistenceContext context = findContext(holder);
            return context != null
                    && (!context.isEmpty() || !DetachedEntities.getInstance(holder).listStates().isEmpty());
        });
    }

    /** The result tells whether an entity has changed since now, for the thread's next transaction to flush. */
    BooleanSupplier createChangeTest() {
        if (registry.getTransactionStatus() != Status.STATUS_NO_TRANSACTION) {
            return () -> false;
        }
        List<BooleanSupplier> tests = new ArrayList<>();
        for (EntityManagerHolder holder : BoundEntityManagers.listHolders(unitCheck)) {
            PersistenceContext context = findContext(holder);
            if (context != null) {
                List<EntityState> states = context.captureCurrentStates();
                tests.add(() -> Stream.concat(states.stream(), context.captureNewStates(states).stream())
                        .anyMatch(EntityState::hasChanged));
            }
        }
        return () -> tests.stream().anyMatch(BooleanSupplier::getAsBoolean);
    }

    void recordXalogEnlistment() {
        if (registry.getResource(this) instanceof TransactionEntities entities) {
            entities.hasXalogBranch = true;
        }
    }

    private final class TransactionEntities implements TransactionSynchronization {
        private final TransactionEntities parent = suspendedTransaction.get();
        private final boolean isReadOnly;
        /** The EntityManagers that precede the transaction, with the entities that its rollback would detach. */
        private final Map<EntityManagerHolder, Supplier<List<EntityState>>> initialStates = new HashMap<>();
        private final List<SuspendedManager> suspendedManagers = new ArrayList<>();
        private final EntityActivity activity = new EntityActivity(
                this::listTrackedStates, this::findNewState, this::findSuspendedEntity, this::checkSuspendedMerge);
        /** They update the baselines of the changes that the transaction saves. */
        private final List<Runnable> commitActions = new ArrayList<>();
        private List<EntityManagerHolder> holdersAtSuspension = List.of();
        /** Spring unbinds and closes the transaction's own EntityManagers before later hooks, and before the flush. */
        private final Map<EntityManagerHolder, EntityManager> managersAtCompletion = new HashMap<>();
        private boolean hasXalogBranch;
        private boolean isCompleting;
        /** Spring's beforeCompletion hooks precede the flush, and its afterCommit hooks follow it. */
        private boolean isSuspendedAfterFlush;
        /** A property that an inner transaction changed before it failed. */
        private String failedChange;
        /** A property that this transaction changed in an unmanaged entity, and an inner one in its own copy. */
        private String supersededChange;

        TransactionEntities(TransactionExecution execution) {
            // In a transaction that JTA began, Spring's flag belongs to a participant, or to an earlier scope.
            isReadOnly = execution != null && TransactionSynchronizationManager.isCurrentTransactionReadOnly();
            for (EntityManagerHolder holder : BoundEntityManagers.listHolders(unitCheck)) {
                PersistenceContext context = EntityState.getContext(holder.getEntityManager());
                context.completeDelayedRollback();
                DetachedEntities.getInstance(holder).cancelCompletionWatch();
                Supplier<List<EntityState>> supplier = context.captureStoredStates();
                // Only a flush replaces the stored values, so a read-only transaction need not copy them.
                List<EntityState> states = isReadOnly ? List.of() : supplier.get();
                initialStates.put(holder, isReadOnly ? supplier : () -> states);
                DetachedEntities.getInstance(holder).getBeginStates().forEach(activity::addBeginState);
            }
            // A scope without a transaction, as with SUPPORTS, calls no listener, but has its EntityManagers suspended.
            Map<EntityManagerHolder, TransactionEntities> owners = new HashMap<>();
            BoundEntityManagers.listSuspendedHolders(execution, unitCheck).forEach(holder -> owners.put(holder, null));
            for (TransactionEntities outer = parent; outer != null; outer = outer.parent) {
                for (SuspendedManager manager : outer.suspendedManagers) {
                    owners.put(manager.holder, manager.owner);
                }
                for (EntityManagerHolder holder : outer.holdersAtSuspension) {
                    owners.put(holder, outer.isReadOnly || outer.isSuspendedAfterFlush ? null : outer);
                }
            }
            owners.keySet().removeAll(initialStates.keySet());
            owners.forEach(this::addSuspendedManager);
        }

        /** The changes that precede this transaction belong to owner, if there is one. */
        private void addSuspendedManager(EntityManagerHolder holder, TransactionEntities owner) {
            PersistenceContext context = findContext(holder);
            if (context == null) {
                return;
            }
            List<EntityState> states =
                    owner == null ? context.captureStoredStates().get() : context.captureCurrentStates();
            suspendedManagers.add(new SuspendedManager(holder, owner, states));
            if (owner == null) {
                DetachedEntities.getInstance(holder).watchLazyLoads(context);
            }
            if (!isReadOnly) {
                DetachedEntities.getInstance(holder).captureCurrentStates().forEach(activity::addBeginState);
                if (owner == null) {
                    context.captureCurrentStates().forEach(activity::addBeginState);
                }
            }
        }

        private EntityState findNewState(Object entity) {
            return Stream.concat(suspendedManagers.stream().map(manager -> manager.captureStoredState(entity)),
                    listKnownHolders().stream().map(DetachedEntities::getInstance)
                            .map(entities -> entities.findMergeResult(entity)))
                    .filter(Objects::nonNull).findFirst().orElse(null);
        }

        /** Only Hibernate's events supply a row. */
        private Object findSuspendedEntity(Row row) {
            return suspendedManagers.stream()
                    .map(manager -> findContext(manager.holder))
                    .map(context -> HibernateRows.findEntity(context, row))
                    .filter(Objects::nonNull).findFirst().orElse(null);
        }

        /** Only trackedState, which may be null, reveals a change inside an element of a collection of values. */
        private void checkSuspendedMerge(Object entity, EntityState trackedState) {
            for (SuspendedManager manager : suspendedManagers) {
                EntityState storedState = manager.captureStoredState(entity);
                String change = storedState == null ? null : Stream.of(storedState, trackedState)
                        .filter(Objects::nonNull).map(EntityState::findChange).filter(Objects::nonNull)
                        .findFirst().orElse(null);
                if (change != null && manager.owner != null) {
                    SuspendedMerges.refuseMerge(change);
                } else if (change != null) {
                    commitActions.add(() -> SuspendedMerges.markEntity(entity, change));
                }
            }
        }

        /** A merge shares mutable values, so a later change to the copy also makes the suspended original dirty. */
        private void checkSharedValues(EntityState state) {
            if (activity.hasMerged(state)
                    && !Collections.disjoint(state.listChanges(), activity.listWrittenProperties(state.getRow()))) {
                checkSuspendedMerge(state.entity(), state);
            }
        }

        /** A merge also copies the values that the original has not changed, over those of any other writer. */
        private void checkRestoredValues(EntityState state) {
            Set<String> names = activity.listRestoredProperties(state);
            Assert.state(names.isEmpty(), () -> "this transaction has merged an entity that is suspended, or that a"
                    + " rollback has detached, and would undo another one's change to "
                    + state.entity().getClass().getName() + "." + Collections.min(names)
                    + "; load the entity inside the transaction that changes it");
        }

        /**
         * Without the starter, this transaction would use the request's EntityManager if the outer one has not, and
         * would save its changes to the controller's entities. manager has no owner, so no flush of them need follow.
         */
        private void checkControllerEntities(SuspendedManager manager) {
            TransactionEntities outer = findRequestTransaction(manager);
            for (EntityState state : outer == null ? List.<EntityState>of() : manager.listStates()) {
                // The transaction may have saved the owning side of an inverse association.
                Set<String> names = new TreeSet<>(activity.getLatestState(state).listOwnedChanges());
                EntityState storedState = names.isEmpty() ? null : manager.captureStoredState(state.entity());
                if (storedState == null || hasEntity(manager.states, state.entity())
                        && !hasEntity(outer.initialStates.get(manager.holder).get(), state.entity())) {
                    continue;
                }
                // A lazy load may have joined manager to this transaction, whose flush has then saved the change.
                names.retainAll(storedState.listChanges());
                names.retainAll(activity.getMergedState(state).listChanges());
                Assert.state(names.isEmpty(), () -> "this inner transaction would commit without its change to "
                        + state.entity().getClass().getName() + "." + Collections.min(names) + ", in an entity of the"
                        + " request's suspended EntityManager; load or merge the entity inside the inner transaction");
            }
        }

        /** Returns the outer transaction that manager precedes, or null if manager is not the request's. */
        private TransactionEntities findRequestTransaction(SuspendedManager manager) {
            TransactionEntities outer = parent;
            while (outer != null && !outer.initialStates.containsKey(manager.holder)) {
                outer = outer.parent;
            }
            return outer;
        }

        /** The commit detaches the result of a merge, which the caller may use instead of the request's entity. */
        private void trackMergeResults(SuspendedManager manager) {
            DetachedEntities entities = DetachedEntities.getInstance(manager.holder);
            Stream.concat(manager.listStates().stream(), entities.listStates().stream()).filter(activity::hasMerged)
                    .forEach(state -> {
                        EntityState copyState = activity.captureMergeResult(state);
                        commitActions.add(() -> entities.addMergeResult(copyState, state.entity()));
                    });
        }

        private static boolean hasEntity(List<EntityState> states, Object entity) {
            return states.stream().anyMatch(state -> state.entity() == entity);
        }

        /** A lazy load joins a suspended EntityManager without a transaction to this one, which then flushes both. */
        private void checkConflictingWrites(EntityState state) {
            Assert.state(!activity.hasConflictingWrites(state), () -> "this transaction has written two instances of"
                    + " one " + state.entity().getClass().getName() + ", and one could undo the other; change only the"
                    + " one that it has loaded itself, and not that of the suspended EntityManager");
        }

        private List<EntityState> listTrackedStates() {
            List<EntityState> states = new ArrayList<>();
            initialStates.values().forEach(supplier -> states.addAll(supplier.get()));
            suspendedManagers.forEach(manager -> states.addAll(manager.states));
            listKnownHolders().forEach(holder -> states.addAll(DetachedEntities.getInstance(holder).listStates()));
            return states;
        }

        /** The other synchronizations unbind the EntityManagers. */
        @Override
        public int getOrder() {
            return HIGHEST_PRECEDENCE;
        }

        @Override
        public void suspend() {
            holdersAtSuspension = Stream.concat(BoundEntityManagers.listHolders(unitCheck).stream(),
                    managersAtCompletion.keySet().stream()).distinct().toList();
            managersAtCompletion.forEach(
                    (holder, manager) -> DetachedEntities.getInstance(holder).setReleasedManager(manager));
            isSuspendedAfterFlush = isCompleting && !isActiveOnThread();
            suspendedTransaction.set(this);
        }

        @Override
        public void resume() {
            suspendedTransaction.set(parent);
            if (isCompleting) {
                checkFailedChange();
            }
        }

        private boolean isActiveOnThread() {
            return registry.getTransactionStatus() == Status.STATUS_ACTIVE
                    && registry.getResource(EntityChangeCheck.this) == this;
        }

        @Override
        public void beforeCompletion() {
            isCompleting = true;
            BoundEntityManagers.listHolders(unitCheck).stream().filter(holder -> findContext(holder) != null)
                    .forEach(holder -> managersAtCompletion.put(holder, holder.getEntityManager()));
            checkFailedChange();
        }

        private void checkFailedChange() {
            if (failedChange != null && registry.getTransactionStatus() == Status.STATUS_ACTIVE) {
                // Spring only logs an exception from here.
                registry.registerInterposedSynchronization(new EntityManagerFactoryCheck.BeforeCompletion(() -> {
                    throw new IllegalStateException("an inner transaction with xalog changed " + failedChange
                            + " and did not commit, so this one would commit that change alone; load the entity"
                            + " inside the inner transaction");
                }));
            }
        }

        private List<EntityManagerHolder> listKnownHolders() {
            List<EntityManagerHolder> holders = new ArrayList<>(initialStates.keySet());
            suspendedManagers.forEach(manager -> holders.add(manager.holder));
            return holders;
        }

        private void checkChanges() {
            boolean hasWrites = hasXalogBranch && ReadOnlyCheck.hasStoreWrites();
            Assert.state(!hasWrites || supersededChange == null, () -> "this transaction has written to xalog, and"
                    + " would commit without its change to " + supersededChange + ", which an inner transaction has"
                    + " updated in another copy; load the entity inside the transaction that changes it");
            for (EntityManagerHolder holder : listKnownHolders()) {
                DetachedEntities entities = DetachedEntities.getInstance(holder);
                entities.updateSharedBaselines();
                if (hasWrites) {
                    checkStates(entities.listStates(), "a rollback earlier in this request has detached, or that an"
                            + " inner merge has returned", "merge it there");
                }
                if (activity.hasSavedChanges()) {
                    Map<EntityState, EntityState> savedStates = captureSavedStates(entities.listStates());
                    for (EntityState state : entities.listStates()) {
                        checkMerge(state);
                        if (activity.hasMerged(state)) {
                            OutdatedEntities.checkWrite(state.entity(),
                                    name -> !activity.isDiscarded(state.entity(), name), state.listChanges()::contains);
                            checkRestoredValues(state);
                        }
                        markOutdatedProperties(state, () -> activity.getLatestState(state), true);
                    }
                    commitActions.add(() -> entities.replaceStates(state -> savedStates.getOrDefault(state, state)));
                }
            }
            for (SuspendedManager manager : suspendedManagers) {
                if (manager.owner == null && activity.hasSavedChanges()) {
                    manager.listStates().forEach(this::checkConflictingWrites);
                }
                if (hasWrites) {
                    checkStates(manager.listStates(), "belongs to a suspended EntityManager", "join the outer one");
                } else if (manager.owner == null && !isReadOnly) {
                    checkControllerEntities(manager);
                }
                for (EntityState state : activity.hasSavedChanges() ? manager.listStates() : List.<EntityState>of()) {
                    checkMerge(state);
                    checkSharedValues(state);
                    checkRestoredValues(state);
                    // The owner's unflushed change may equal this transaction's, as after two increments. Without a
                    // write to a store, an outer transaction may assign the property, as under Spring's own managers.
                    markOutdatedProperties(state, () -> manager.owner == null ? activity.getLatestState(state)
                            : manager.captureStoredState(state.entity()), hasWrites);
                }
                if (activity.hasSavedChanges() && findRequestTransaction(manager) != null) {
                    trackMergeResults(manager);
                }
                if (manager.owner == null && activity.hasSavedChanges()) {
                    Map<EntityState, EntityState> savedStates = captureSavedStates(manager.listStates());
                    commitActions.add(() ->
                            savedStates.values().forEach(DetachedEntities.getInstance(manager.holder)::addSavedState));
                }
            }
            if (hasWrites) {
                requireRowChecks();
            }
            if (!isReadOnly) {
                initialStates.keySet().forEach(
                        holder -> commitActions.add(DetachedEntities.getInstance(holder)::clearSavedStates));
            }
        }

        private void requireRowChecks() {
            listKnownHolders().forEach(holder ->
                    DetachedEntities.getInstance(holder).listStates().forEach(state -> requireRowCheck(state, null)));
            suspendedManagers.forEach(manager -> manager.listStates()
                    .forEach(state -> requireRowCheck(state, manager.owner == null ? null : manager)));
        }

        /** ownedManager is null unless state includes the unflushed changes of its owner. */
        private void requireRowCheck(EntityState state, SuspendedManager ownedManager) {
            if (!OutdatedEntities.needsRowCheck(state.entity())) {
                EntityState storedState =
                        ownedManager == null ? state : ownedManager.captureStoredState(state.entity());
                if (storedState != null) {
                    commitActions.add(() ->
                            OutdatedEntities.requireRowCheck(state.entity(), storedState.getComparableBaseline()));
                }
            }
        }

        private void markOutdatedProperties(
                EntityState state, Supplier<EntityState> reference, boolean forbidsAssignment) {
            Set<String> writtenNames = activity.listWrittenProperties(state.getRow());
            if (!writtenNames.isEmpty()) {
                Set<String> outdatedNames = activity.listOutdatedProperties(state, reference.get());
                Map<String, Object> savedValues = activity.readWrittenValues(state);
                commitActions.add(() -> {
                    OutdatedEntities.markProperties(state.entity(), writtenNames, outdatedNames, forbidsAssignment);
                    OutdatedEntities.recordSavedValues(state.entity(), savedValues);
                });
            }
        }

        private void checkMerge(EntityState state) {
            String name = activity.findOverwrittenProperty(state);
            Assert.state(name == null, () -> "this transaction has changed " + state.entity().getClass().getName() + "."
                    + name + ", and has then undone that by merging an older instance of the row; change only one");
        }

        private void checkStates(List<EntityState> states, String reason, String otherRemedy) {
            for (EntityState state : states) {
                String change = activity.getMergedState(state).findDroppedChange(activity);
                Assert.state(change == null, () -> "this transaction has written to xalog, and would commit without the"
                        + " change to " + change + ", in an entity that " + reason + "; load the entity inside the"
                        + " transaction that changes it, or " + otherRemedy);
            }
        }

        /** Maps each of states that this transaction saves to its baseline after the commit. */
        private Map<EntityState, EntityState> captureSavedStates(List<EntityState> states) {
            Map<EntityState, EntityState> savedStates = new IdentityHashMap<>();
            for (EntityState state : states) {
                EntityState savedState = activity.getMergedState(state)
                        .captureCurrentValues(activity.listWrittenProperties(state.getRow()));
                if (savedState != state) {
                    savedStates.put(state, savedState);
                    recordSupersededChanges(state);
                }
            }
            return savedStates;
        }

        /** An update of a copy replaces the baseline of state, which would hide the changes of outer transactions. */
        private void recordSupersededChanges(EntityState state) {
            if (parent == null || activity.hasMerged(state)) {
                return;
            }
            Set<String> names = new TreeSet<>(activity.listWrittenProperties(state.getRow()));
            names.retainAll(state.listChanges());
            names.removeAll(activity.getLatestState(state).listChanges());
            for (TransactionEntities outer = parent; outer != null && !names.isEmpty(); outer = outer.parent) {
                TransactionEntities transaction = outer;
                if (!outer.isReadOnly && outer.activity.isTracked(state.entity())) {
                    outer.activity.getLatestState(state).listChanges().stream().filter(names::contains).findFirst()
                            .ifPresent(name -> commitActions.add(() ->
                                    transaction.supersededChange = state.entity().getClass().getName() + "." + name));
                }
            }
        }

        @Override
        public void afterCompletion(int status) {
            if (status == STATUS_COMMITTED) {
                return;
            }
            initialStates.keySet().forEach(
                    holder -> EntityState.getContext(holder.getEntityManager()).completeDelayedRollback());
            for (SuspendedManager manager : suspendedManagers) {
                PersistenceContext context = findContext(manager.holder);
                if (context != null && context.isEmpty()) {
                    // A lazy load has joined it to this transaction, whose rollback has cleared it.
                    List<EntityState> states = manager.states;
                    DetachedEntities.getInstance(manager.holder).addStates(() -> states);
                } else if (context != null && hasXalogBranch) {
                    discardChanges(manager, context);
                }
            }
        }

        /** Keeps a later flush of manager from committing the changes of this failed transaction. */
        private static void discardChanges(SuspendedManager manager, PersistenceContext context) {
            List<EntityState> states = manager.listStates();
            states.stream().filter(EntityState::hasChanged).findFirst().ifPresent(state -> {
                if (manager.owner != null) {
                    manager.owner.failedChange = state.findChange();
                } else if (!context.isClosed()) {
                    manager.holder.getEntityManager().clear();
                    DetachedEntities.getInstance(manager.holder).addStates(() -> states);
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
                if (status == Status.STATUS_COMMITTED) {
                    commitActions.forEach(Runnable::run);
                    activity.recordCommit();
                    return;
                }
                initialStates.forEach((holder, states) -> DetachedEntities.getInstance(holder).addStates(states));
            }
        }
    }
}
