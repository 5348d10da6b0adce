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
import io.xalog.client.PostgresBranches;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/** Records each transaction in the log before its first prepare, and rolls it back if its decision is not written. */
final class CoordinatorObserver implements FSMEnterListener {
    private static final System.Logger LOGGER = System.getLogger(CoordinatorObserver.class.getName());

    private final AtomikosLog log;
    /** By ID. Atomikos's own lookup blocks during its shutdown, which in turn waits for these transactions. */
    private final Map<String, CoordinatorImp> coordinators = new ConcurrentHashMap<>();

    CoordinatorObserver(AtomikosLog log) {
        this.log = log;
    }

    void observeCoordinator(CoordinatorImp coordinator) {
        if (coordinators.putIfAbsent(coordinator.getCoordinatorId(), coordinator) != null) {
            return;
        }
        log.addTransaction(coordinator.getCoordinatorId());
        for (TxState state : TxState.values()) {
            if (state == TxState.PREPARING || state.isFinalStateForOltp()) {
                coordinator.addFSMEnterListener(this, state);
            }
        }
        // It may have ended before it had this listener.
        if (coordinator.getState().isFinalStateForOltp()) {
            coordinators.remove(coordinator.getCoordinatorId());
        }
    }

    /** After an exception, Atomikos rolls back instead of preparing. */
    @Override
    public void preEnter(FSMEnterEvent event) {
        try {
            if (event.getState() == TxState.PREPARING) {
                CoordinatorImp coordinator = (CoordinatorImp) event.getSource();
                List.copyOf(coordinator.getParticipants()).forEach(CoordinatorObserver::checkParticipant);
                log.syncTransaction(coordinator.getCoordinatorId());
            }
        } catch (IOException exception) {
            throw new IllegalStateException(exception.getMessage(), exception);
        }
    }

    /** Throws IllegalStateException if participant must not commit. */
    static void checkParticipant(Participant participant) {
        if (participant instanceof XAResourceTransaction) {
            PostgresBranches.checkNotAborted(
                    (XAResource) PrivateFields.getField(XAResourceTransaction.class, "xaresource", participant),
                    (Xid) PrivateFields.getField(XAResourceTransaction.class, "xid", participant));
        }
    }

    @Override
    public void entered(FSMEnterEvent event) {
        if (event.getState().isFinalStateForOltp()) {
            coordinators.remove(((CoordinatorImp) event.getSource()).getCoordinatorId());
        }
    }

    /** The names of the transaction's XA resources, or null unless it is running. */
    List<String> findResourceNames(String transactionId) {
        CoordinatorImp coordinator = coordinators.get(transactionId);
        return coordinator == null ? null : List.copyOf(coordinator.getParticipants()).stream()
                .filter(XAResourceTransaction.class::isInstance)
                .map(Participant::getResourceName)
                .distinct()
                .toList();
    }

    /**
     * Runs inside the coordinator's transition to COMMITTING, so it bypasses the coordinator. The synchronizations have
     * not been notified yet, so no pool has lent a participant's connection to another transaction.
     */
    void rollBackParticipants(String transactionId) {
        CoordinatorImp coordinator = coordinators.get(transactionId);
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
