package io.xalog.client.atomikos;

import com.atomikos.icatch.Synchronization;
import com.atomikos.icatch.imp.CoordinatorImp;
import com.atomikos.recovery.TxState;
import java.util.List;

/**
 * Atomikos notifies a synchronization of its decision and then of the termination, even if the outcome is unknown or
 * mixed. Without the first notification, a JTA synchronization gets STATUS_UNKNOWN.
 */
record UnknownCompletion(Synchronization delegate) implements Synchronization {
    /** Must run in the coordinator's transition to a heuristic state, which precedes the notifications. */
    @SuppressWarnings("unchecked")
    static void wrapSynchronizations(CoordinatorImp coordinator) {
        ((List<Synchronization>) PrivateFields.getField(CoordinatorImp.class, "synchronizations", coordinator))
                .replaceAll(UnknownCompletion::new);
    }

    @Override
    public void beforeCompletion() {
        delegate.beforeCompletion();
    }

    @Override
    public void afterCompletion(TxState state) {
        if (state == TxState.TERMINATED) {
            delegate.afterCompletion(state);
        }
    }
}
