package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.coordinator.AddOutcome;
import com.arjuna.ats.arjuna.coordinator.BasicAction;
import com.arjuna.ats.arjuna.coordinator.TwoPhaseCoordinator;
import com.arjuna.ats.internal.jta.resources.arjunacore.SynchronizationImple;
import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionImple;
import io.xalog.client.internal.Futures;
import io.xalog.client.jdbc.HibernateFactories;
import io.xalog.client.jdbc.PostgresBranches;
import io.xalog.client.jdbc.PostgresDecisions;
import io.xalog.client.jdbc.SupportedResources;
import jakarta.transaction.Synchronization;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.transaction.xa.XAResource;

/**
 * Runs after one transaction's other synchronizations, before Narayana prepares any resource. It rolls the transaction
 * back if that must not commit, and otherwise makes it durable in the {@link ProcessHistory}.
 */
final class HistorySynchronization implements Synchronization {
    /** Narayana's lookup of the current transaction calls {@link #observeCurrentTransaction} again. */
    private static final ThreadLocal<Boolean> IS_OBSERVING = ThreadLocal.withInitial(() -> false);

    private final ProcessHistory history;
    private final TwoPhaseCoordinator coordinator;
    private final TransactionImple transaction;
    private final long factoryCloseCount = HibernateFactories.countClosedFactories();
    /** The latest registration behind the other synchronizations, or null. */
    private SynchronizationImple lastRecord;
    /** Null until {@link #startSync}. */
    private volatile CompletableFuture<Void> earlySync;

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
            transaction = GuardedTransaction.replaceIfNew(transaction, coordinator);
            HistorySynchronization synchronization = new HistorySynchronization(history, coordinator, transaction);
            transaction.putTxLocalResource(HistorySynchronization.class, synchronization);
            // Narayana rejects it for a recovered transaction, which another process began.
            if (coordinator.addSynchronization(new SynchronizationImple(synchronization)) == AddOutcome.AR_ADDED) {
                history.addTransaction(coordinator.get_uid());
            }
        }
    }

    /** For the enlistment of a second resource, which makes a prepare likely. */
    static void startSync(TransactionImple transaction) {
        if (transaction.getTxLocalResource(HistorySynchronization.class) instanceof HistorySynchronization target
                && target.earlySync == null) {
            target.earlySync = target.history.startSync(target.coordinator.get_uid());
        }
    }

    @Override
    public void beforeCompletion() {
        boolean mayBeFollowed = mayBeFollowed();
        if (mayBeFollowed && tryRegisterLast()) {
            return;
        }
        checkResources();
        CompletionStatus.wrapSynchronizations(coordinator);
        try {
            // A single resource commits in one phase, and must not depend on the log.
            if (transaction.getResources().size() > 1 || mayBeFollowed) {
                if (earlySync != null) {
                    Futures.joinFuture(earlySync);
                }
                history.syncTransaction(coordinator.get_uid());
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception.getMessage(), exception);
        }
    }

    /** A connection can become read-only or aborted after its enlistment. */
    private void checkResources() {
        List<XAResource> resources = new ArrayList<>();
        // Unlike an iterator, forEach locks the table against an enlistment on another thread.
        transaction.getResources().forEach((resource, info) -> resources.add(resource));
        if (!(transaction instanceof GuardedTransaction)) {
            resources.forEach(resource -> EnlistmentCheck.checkEnlistment(resource, null));
            SupportedResources.checkImportedTransaction(resources);
        }
        SupportedResources.checkTransaction(resources, EnlistmentCheck.SUPPORTED_POOL);
        resources.forEach(PostgresBranches::checkNotAborted);
        if (transaction instanceof GuardedTransaction guarded) {
            guarded.checkMarkers();
        }
        PostgresDecisions.prepareForVotes(resources);
        HibernateFactories.checkNoneClosed(factoryCloseCount, resources);
    }

    /** Whether a synchronization other than the client's may follow, which can enlist or use a resource. */
    private boolean mayBeFollowed() {
        if (lastRecord != null) {
            return coordinator.getSynchronizations().keySet().stream().anyMatch(lastRecord.get_uid()::lessThan);
        }
        int ownCount = transaction.getTxLocalResource(DeferralCheck.class) == null ? 1 : 2;
        return coordinator.getSynchronizations().size() > ownCount;
    }

    /** The interposed synchronizations run last, in the order of their Uids. */
    private boolean tryRegisterLast() {
        lastRecord = new SynchronizationImple(this, true);
        return coordinator.addSynchronization(lastRecord) == AddOutcome.AR_ADDED;
    }

    @Override
    public void afterCompletion(int status) {
    }
}
