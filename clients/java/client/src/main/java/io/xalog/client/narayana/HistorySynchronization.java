package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.common.Uid;
import com.arjuna.ats.arjuna.coordinator.AddOutcome;
import com.arjuna.ats.arjuna.coordinator.BasicAction;
import com.arjuna.ats.arjuna.coordinator.TwoPhaseCoordinator;
import com.arjuna.ats.internal.jta.resources.arjunacore.SynchronizationImple;
import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionImple;
import jakarta.transaction.Synchronization;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Makes one transaction durable in the {@link ProcessHistory} before Narayana prepares any of its resources. */
final class HistorySynchronization implements Synchronization {
    /** Narayana's lookup of the current transaction calls {@link #observeCurrentTransaction} again. */
    private static final ThreadLocal<Boolean> IS_OBSERVING = ThreadLocal.withInitial(() -> false);

    private final ProcessHistory history;
    private final TwoPhaseCoordinator coordinator;
    private final TransactionImple transaction;
    /** Null unless this has been registered a second time, behind the other synchronizations. */
    private SynchronizationImple secondRecord;

    private HistorySynchronization(
            ProcessHistory history, TwoPhaseCoordinator coordinator, TransactionImple transaction) {
        this.history = history;
        this.coordinator = coordinator;
        this.transaction = transaction;
    }

    /** Must run in each lookup of a thread's transaction. One of those precedes the first enlistment. */
    static void observeCurrentTransaction(ProcessHistory history) {
        if (IS_OBSERVING.get()) {
            return;
        }
        IS_OBSERVING.set(true);
        try {
            if (BasicAction.Current() instanceof TwoPhaseCoordinator coordinator) {
                addSynchronization(history, coordinator);
            }
        } finally {
            IS_OBSERVING.set(false);
        }
    }

    private static void addSynchronization(ProcessHistory history, TwoPhaseCoordinator coordinator) {
        TransactionImple transaction = TransactionImple.getTransaction(coordinator.get_uid());
        if (transaction != null && transaction.getTxLocalResource(HistorySynchronization.class) == null) {
            HistorySynchronization synchronization = new HistorySynchronization(history, coordinator, transaction);
            transaction.putTxLocalResource(HistorySynchronization.class, synchronization);
            // Narayana rejects it for a recovered transaction, which another process began.
            if (coordinator.addSynchronization(new SynchronizationImple(synchronization)) == AddOutcome.AR_ADDED) {
                history.addTransaction(coordinator.get_uid());
            }
        }
    }

    /** A single resource commits in one phase, and must not depend on the log. */
    @Override
    public void beforeCompletion() {
        try {
            if (transaction.getResources().size() > 1 || !tryCheckAfterOthers()) {
                history.syncTransaction(coordinator.get_uid());
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception.getMessage(), exception);
        }
    }

    /**
     * Any synchronization except the client's can enlist a resource. Returns whether none of those follows, or
     * {@link #beforeCompletion} will run again. The interposed ones run last, in the order of their Uids.
     */
    private boolean tryCheckAfterOthers() {
        if (secondRecord != null) {
            Uid uid = secondRecord.get_uid();
            return coordinator.getSynchronizations().keySet().stream().noneMatch(uid::lessThan);
        }
        int ownCount = transaction.getTxLocalResource(DeferralCheck.class) == null ? 1 : 2;
        if (coordinator.getSynchronizations().size() <= ownCount) {
            return true;
        }
        secondRecord = new SynchronizationImple(this, true);
        return coordinator.addSynchronization(secondRecord) == AddOutcome.AR_ADDED;
    }

    @Override
    public void afterCompletion(int status) {
    }
}
