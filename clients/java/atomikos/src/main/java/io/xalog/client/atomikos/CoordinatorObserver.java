package io.xalog.client.atomikos;

import com.atomikos.datasource.xa.XAResourceTransaction;
import com.atomikos.finitestates.FSMEnterEvent;
import com.atomikos.finitestates.FSMEnterListener;
import com.atomikos.icatch.HeurCommitException;
import com.atomikos.icatch.HeurHazardException;
import com.atomikos.icatch.HeurMixedException;
import com.atomikos.icatch.Participant;
import com.atomikos.icatch.imp.CoordinatorImp;
import com.atomikos.recovery.TxState;
import io.xalog.client.internal.xa.ManagerAdapter;
import io.xalog.client.jdbc.PostgresBranches;
import io.xalog.client.jdbc.UnsupportedResources;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.transaction.xa.XAResource;

/** Records each transaction in the log before its first prepare, and rolls it back if its decision is not written. */
final class CoordinatorObserver implements FSMEnterListener {
    private static final System.Logger LOGGER = System.getLogger(CoordinatorObserver.class.getName());
    private static final String ROLLBACK_ONLY_CLASS_NAME = "com.atomikos.icatch.imp.RollbackOnlyParticipant";

    private final AtomikosLog log;
    /** By ID. Atomikos's own lookup blocks during its shutdown, which in turn waits for these transactions. */
    private final Map<String, BranchResources> coordinators = new ConcurrentHashMap<>();
    /**
     * For each committing transaction with a resource other than xalog's, the thread that sends its first commits. It
     * is empty once one of those has failed.
     */
    private final Map<String, Optional<Thread>> committingThreads = new ConcurrentHashMap<>();
    /** An ID stays for ever, because a database may finish a prepare at any time after its call has timed out. */
    private final Set<String> unconfirmedRollbackIds = ConcurrentHashMap.newKeySet();

    CoordinatorObserver(AtomikosLog log) {
        this.log = log;
    }

    void observeCoordinator(CoordinatorImp coordinator) {
        BranchResources resources = new BranchResources(coordinator);
        if (coordinators.putIfAbsent(coordinator.getCoordinatorId(), resources) != null) {
            return;
        }
        log.addTransaction(coordinator.getCoordinatorId());
        for (TxState state : TxState.values()) {
            if (state.isOneOf(TxState.PREPARING, TxState.COMMITTING, TxState.ABORTING) || state.isFinalStateForOltp()
                    || state.isHeuristic()) {
                coordinator.addFSMEnterListener(this, state);
            }
        }
        XaCallTimeouts.addListener(coordinator);
        TimeoutAbort.addListener(resources);
        // It may have ended before it had this listener.
        if (coordinator.getState().isFinalStateForOltp()) {
            coordinators.remove(coordinator.getCoordinatorId());
        }
    }

    /** Returns an empty Optional unless the transaction is running. */
    Optional<BranchResources> findResources(String transactionId) {
        return Optional.ofNullable(coordinators.get(transactionId));
    }

    /** Must precede an enlistment on a Transaction object, which makes no lookup and need not be the thread's. */
    void recordAllResources() {
        coordinators.values().forEach(BranchResources::recordResources);
    }

    /** After an exception, Atomikos rolls back instead of preparing. */
    @Override
    public void preEnter(FSMEnterEvent event) {
        CoordinatorImp coordinator = (CoordinatorImp) event.getSource();
        if (event.getState() == TxState.COMMITTING) {
            if (List.copyOf(coordinator.getParticipants()).stream().anyMatch(CoordinatorObserver::isPending)) {
                committingThreads.putIfAbsent(coordinator.getCoordinatorId(), Optional.of(Thread.currentThread()));
            }
            return;
        }
        findResources(coordinator.getCoordinatorId()).ifPresent(BranchResources::restoreResources);
        if (event.getState() == TxState.ABORTING && coordinator.getState() == TxState.ACTIVE) {
            findResources(coordinator.getCoordinatorId()).ifPresent(BranchResources::recordEndedBranches);
        }
        if (event.getState().isOneOf(TxState.HEUR_HAZARD, TxState.HEUR_MIXED)) {
            UnknownCompletion.wrapSynchronizations(coordinator);
            if (coordinator.getState() == TxState.ABORTING) {
                unconfirmedRollbackIds.add(coordinator.getCoordinatorId());
            }
            committingThreads.replace(coordinator.getCoordinatorId(), Optional.empty());
        }
        try {
            if (event.getState() == TxState.PREPARING) {
                if (TimeoutAbort.hasTimedOut(coordinator)) {
                    // The abort has left the branch in a state that checkParticipant would report as an SQL error.
                    checkNotTimedOut(coordinator);
                }
                List.copyOf(coordinator.getParticipants()).forEach(CoordinatorObserver::checkParticipant);
                findResources(coordinator.getCoordinatorId()).ifPresent(BranchResources::checkTransaction);
                checkNotTimedOut(coordinator);
                log.syncTransaction(coordinator.getCoordinatorId());
            }
        } catch (IOException exception) {
            throw new IllegalStateException(exception.getMessage(), exception);
        }
    }

    /** A timeout adds a participant that votes no. Beside it, even a single resource would be prepared. */
    private static void checkNotTimedOut(CoordinatorImp coordinator) {
        if (List.copyOf(coordinator.getParticipants()).stream()
                .anyMatch(participant -> participant.getClass().getName().equals(ROLLBACK_ONLY_CLASS_NAME))) {
            throw new IllegalStateException(
                    "transaction " + coordinator.getCoordinatorId() + " has timed out or is rollback-only");
        }
    }

    private static boolean isPending(Participant participant) {
        return participant instanceof XAResourceTransaction branch && branch.getState() != TxState.TERMINATED
                && !ManagerAdapter.isXalogResource(BranchResources.getResource(branch));
    }

    /**
     * Whether the transaction's record must outlast its coordinator. Atomikos takes XAER_NOTA from a repeated commit
     * for success, but a PostgreSQL primary also gives it if its standby still has the branch prepared. Its
     * timer can repeat the commit before any listener learns of the failure, so the participants' states prove nothing.
     * Only an end on the committing thread, without a heuristic state before it, shows that no commit was repeated.
     */
    boolean hasUnconfirmedCommit(String transactionId) {
        Optional<Thread> currentThread = Optional.of(Thread.currentThread());
        return !committingThreads.getOrDefault(transactionId, currentThread).equals(currentThread);
    }

    /** Whether the transaction's coordinator has decided to roll back, and a resource has failed in that rollback. */
    boolean hasUnconfirmedRollback(String transactionId) {
        return unconfirmedRollbackIds.contains(transactionId);
    }

    /** Throws IllegalStateException if participant must not commit. */
    static void checkParticipant(Participant participant) {
        if (participant instanceof XAResourceTransaction branch) {
            XAResource resource = BranchResources.getResource(branch);
            // Atomikos's own pool does not enlist through JTA, so AtomikosResource has not checked its resource.
            UnsupportedResources.checkResource(resource, AtomikosResource.SUPPORTED_POOL);
            PostgresBranches.checkNotAborted(resource);
        }
    }

    @Override
    public void entered(FSMEnterEvent event) {
        if (event.getState().isOneOf(TxState.TERMINATED, TxState.ABANDONED)) {
            committingThreads.remove(((CoordinatorImp) event.getSource()).getCoordinatorId());
        }
        if (event.getState().isFinalStateForOltp()) {
            coordinators.remove(((CoordinatorImp) event.getSource()).getCoordinatorId());
        }
    }

    /** The names of the transaction's XA resources, or null unless it is running. */
    List<String> findResourceNames(String transactionId) {
        CoordinatorImp coordinator = findResources(transactionId).map(BranchResources::coordinator).orElse(null);
        return coordinator == null ? null : List.copyOf(coordinator.getParticipants()).stream()
                .filter(XAResourceTransaction.class::isInstance)
                .flatMap(branch -> AtomikosFleetResource.listRecoveringResources((XAResourceTransaction) branch))
                .distinct()
                .toList();
    }

    /**
     * Whether the transaction needs no record, which Atomikos writes even for a one-phase commit. Nothing is prepared
     * under its XID, so recovery could not use it.
     */
    boolean hasDelegatedDecision(String transactionId) {
        CoordinatorImp coordinator = findResources(transactionId).map(BranchResources::coordinator).orElse(null);
        List<Participant> participants = coordinator == null ? List.of() : List.copyOf(coordinator.getParticipants());
        return participants.size() == 1 && participants.get(0) instanceof XAResourceTransaction
                && coordinator.getState() == TxState.ACTIVE;
    }

    /**
     * Runs inside the coordinator's transition to COMMITTING, so it bypasses the coordinator. The synchronizations have
     * not been notified yet, so no pool has lent a participant's connection to another transaction.
     */
    void rollBackParticipants(String transactionId) {
        CoordinatorImp coordinator = findResources(transactionId).map(BranchResources::coordinator).orElse(null);
        if (coordinator == null) {
            return;
        }
        for (Participant participant : List.copyOf(coordinator.getParticipants())) {
            try {
                participant.rollback();
            } catch (HeurCommitException | HeurMixedException | HeurHazardException | RuntimeException exception) {
                LOGGER.log(Level.WARNING, "recovery has to roll back " + participant + ": " + exception);
            }
        }
    }
}
