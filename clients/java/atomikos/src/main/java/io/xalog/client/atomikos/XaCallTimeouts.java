package io.xalog.client.atomikos;

import com.atomikos.datasource.xa.XAResourceTransaction;
import com.atomikos.finitestates.FSMEnterEvent;
import com.atomikos.finitestates.FSMEnterListener;
import com.atomikos.icatch.imp.CoordinatorImp;
import com.atomikos.recovery.TxState;
import io.xalog.client.jdbc.PostgresBranches;
import io.xalog.client.jdbc.SupportedResources;
import java.util.List;
import java.util.Objects;
import javax.transaction.xa.XAResource;

/** Limits the XA calls on PostgreSQL of one transaction with xalog, whose stores keep their locks meanwhile. */
final class XaCallTimeouts implements FSMEnterListener {
    private List<XAResource> limitedResources = List.of();
    private boolean hasStarted;

    private XaCallTimeouts() {
    }

    static void addListener(CoordinatorImp coordinator) {
        XaCallTimeouts listener = new XaCallTimeouts();
        for (TxState state : TxState.values()) {
            if (isCompleting(state) || state.isFinalStateForOltp() || state.isHeuristic()) {
                coordinator.addFSMEnterListener(listener, state);
            }
        }
    }

    private static boolean isCompleting(TxState state) {
        return state.isOneOf(TxState.PREPARING, TxState.ABORTING);
    }

    /** It precedes the synchronizations, after which a pool may lend the connection to another transaction. */
    @Override
    public synchronized void preEnter(FSMEnterEvent event) {
        if (!isCompleting(event.getState())) {
            limitedResources.forEach(PostgresBranches::clearXaCallTimeout);
            limitedResources = List.of();
        }
    }

    /** A repeated call after a heuristic state gets no timeout, because its connection may be in use again. */
    @Override
    public synchronized void entered(FSMEnterEvent event) {
        if (!isCompleting(event.getState()) || hasStarted) {
            return;
        }
        hasStarted = true;
        List<XAResource> resources = List.copyOf(((CoordinatorImp) event.getSource()).getParticipants()).stream()
                .filter(XAResourceTransaction.class::isInstance)
                .map(branch -> BranchResources.getResource((XAResourceTransaction) branch))
                .filter(Objects::nonNull)
                .toList();
        if (SupportedResources.hasXalogResource(resources)) {
            limitedResources = resources.stream().filter(PostgresBranches::setXaCallTimeout).toList();
        }
    }
}
