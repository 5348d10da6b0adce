package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.coordinator.BasicAction;
import com.arjuna.ats.arjuna.coordinator.TwoPhaseCoordinator;
import com.arjuna.ats.internal.jta.resources.arjunacore.SynchronizationImple;
import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionImple;
import jakarta.transaction.Synchronization;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Makes one transaction durable in the {@link ProcessHistory} before Narayana prepares any of its resources. */
record HistorySynchronization(ProcessHistory history, TwoPhaseCoordinator coordinator, TransactionImple transaction)
        implements Synchronization {
    /** Narayana's lookup of the current transaction calls {@link #observeCurrentTransaction} again. */
    private static final ThreadLocal<Boolean> IS_OBSERVING = ThreadLocal.withInitial(() -> false);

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
            history.addTransaction(coordinator.get_uid());
            coordinator.addSynchronization(new SynchronizationImple(synchronization, false));
        }
    }

    /** A single resource commits in one phase, but any later synchronization except the client's can enlist more. */
    @Override
    public void beforeCompletion() {
        int ownCount = transaction.getTxLocalResource(DeferralCheck.class) == null ? 1 : 2;
        try {
            if (transaction.getResources().size() > 1 || coordinator.getSynchronizations().size() > ownCount) {
                history.syncTransaction(coordinator.get_uid());
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception.getMessage(), exception);
        }
    }

    @Override
    public void afterCompletion(int status) {
    }

    /** Narayana calls this for every synchronization whenever it lists them. */
    @Override
    public String toString() {
        return HistorySynchronization.class.getName();
    }
}
