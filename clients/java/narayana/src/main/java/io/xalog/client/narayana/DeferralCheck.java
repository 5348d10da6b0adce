package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.common.Uid;
import com.arjuna.ats.arjuna.coordinator.ActionManager;
import com.arjuna.ats.arjuna.coordinator.AddOutcome;
import com.arjuna.ats.arjuna.coordinator.TwoPhaseCoordinator;
import com.arjuna.ats.internal.jta.resources.arjunacore.SynchronizationImple;
import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionImple;
import jakarta.transaction.Synchronization;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Sends one transaction's deferred writes before its first vote, unless only xalog's resources can vote. Their order
 * of enlistment is no proof: Narayana prepares a FirstResource first, and any synchronization can enlist one.
 */
final class DeferralCheck implements Synchronization {
    private final TwoPhaseCoordinator coordinator;
    private final BooleanSupplier hasOtherResources;
    /** Interposed, so that only synchronizations with a greater UID can follow it. */
    private final SynchronizationImple record = new SynchronizationImple(this, true);
    private final List<Runnable> senders = new ArrayList<>();
    private boolean hasRun;

    private DeferralCheck(TwoPhaseCoordinator coordinator, BooleanSupplier hasOtherResources) {
        this.coordinator = coordinator;
        this.hasOtherResources = hasOtherResources;
    }

    /** Returns false if it is too late for the check, so that the caller must not defer. */
    static boolean tryAddSender(TransactionImple transaction, BooleanSupplier hasOtherResources, Runnable sender) {
        DeferralCheck check = (DeferralCheck) transaction.getTxLocalResource(DeferralCheck.class);
        if (check == null) {
            if (!(ActionManager.manager().get(transaction.get_uid()) instanceof TwoPhaseCoordinator coordinator)) {
                return false;
            }
            check = new DeferralCheck(coordinator, hasOtherResources);
            if (coordinator.addSynchronization(check.record) != AddOutcome.AR_ADDED) {
                return false;
            }
            transaction.putTxLocalResource(DeferralCheck.class, check);
        }
        return check.tryAdd(sender);
    }

    private synchronized boolean tryAdd(Runnable sender) {
        return !hasRun && senders.add(sender);
    }

    @Override
    public void beforeCompletion() {
        synchronized (this) {
            hasRun = true;
        }
        Uid uid = record.get_uid();
        boolean mayBeFollowed = coordinator.getSynchronizations().keySet().stream().anyMatch(uid::lessThan);
        if (mayBeFollowed || hasOtherResources.getAsBoolean()) {
            senders.forEach(Runnable::run);
        }
    }

    @Override
    public void afterCompletion(int status) {
    }
}
