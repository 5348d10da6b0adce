package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.coordinator.ActionStatus;
import com.arjuna.ats.arjuna.coordinator.BasicAction;
import com.arjuna.ats.arjuna.coordinator.TwoPhaseCoordinator;
import com.arjuna.ats.arjuna.coordinator.TwoPhaseOutcome;
import jakarta.transaction.Status;
import jakarta.transaction.Synchronization;

/** Narayana reports an unknown or mixed outcome as STATUS_COMMITTED. This gives delegate STATUS_UNKNOWN instead. */
record CompletionStatus(Synchronization delegate, BasicAction action) implements Synchronization {
    private static final NarayanaFields FIELDS = new NarayanaFields();

    /** Must run after the last synchronization is registered, on the thread that commits. */
    static void wrapSynchronizations(TwoPhaseCoordinator coordinator) {
        FIELDS.replaceSynchronizations(coordinator, delegate -> new CompletionStatus(delegate, coordinator));
    }

    /** status is a constant of Status, as Narayana reports it for action. */
    static int correctStatus(BasicAction action, int status) {
        if (status != Status.STATUS_COMMITTED) {
            return status;
        }
        int decision = FIELDS.getHeuristicDecision(action);
        boolean isHeuristic = decision != TwoPhaseOutcome.PREPARE_OK && decision != TwoPhaseOutcome.FINISH_OK;
        return isHeuristic || action.status() == ActionStatus.H_HAZARD || action.status() == ActionStatus.H_MIXED
                ? Status.STATUS_UNKNOWN : status;
    }

    @Override
    public void beforeCompletion() {
        delegate.beforeCompletion();
    }

    @Override
    public void afterCompletion(int status) {
        delegate.afterCompletion(correctStatus(action, status));
    }

    @Override
    public String toString() {
        return delegate.toString();
    }
}
