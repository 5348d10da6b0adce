package io.xalog.client.atomikos;

import com.atomikos.datasource.xa.XAResourceTransaction;
import com.atomikos.finitestates.FSMEnterEvent;
import com.atomikos.finitestates.FSMEnterListener;
import com.atomikos.icatch.imp.CoordinatorImp;
import com.atomikos.recovery.TxState;
import io.xalog.client.jdbc.PostgresBranches;
import io.xalog.client.jdbc.PostgresDecisions;
import io.xalog.client.jdbc.SupportedResources;
import java.util.List;
import javax.transaction.xa.XAResource;

/**
 * Limits the XA calls on PostgreSQL of one transaction with xalog, whose stores keep their locks meanwhile. It also
 * applies {@link PostgresDecisions} to their prepares and commits.
 */
final class XaCallTimeouts implements FSMEnterListener {
    private List<XAResource> limitedResources = List.of();
    private List<XAResourceTransaction> postgresBranches = List.of();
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
            if (event.getState().isHeuristic() && ((CoordinatorImp) event.getSource()).isCommitted()) {
                postgresBranches.forEach(RepeatedCallResource::installResource);
            }
            postgresBranches = List.of();
        }
    }

    /** After a heuristic state, the pool may have lent these connections again. */
    @Override
    public synchronized void entered(FSMEnterEvent event) {
        if (!isCompleting(event.getState()) || hasStarted) {
            return;
        }
        hasStarted = true;
        List<XAResourceTransaction> branches = List.copyOf(((CoordinatorImp) event.getSource()).getParticipants())
                .stream().filter(XAResourceTransaction.class::isInstance).map(XAResourceTransaction.class::cast)
                .filter(branch -> BranchResources.getResource(branch) != null).toList();
        List<XAResource> resources = branches.stream().map(BranchResources::getResource).toList();
        if (SupportedResources.hasXalogResource(resources)) {
            limitedResources = resources.stream().filter(PostgresBranches::setXaCallTimeout).toList();
            postgresBranches = branches.stream()
                    .filter(branch -> PostgresBranches.isPostgresBranch(BranchResources.getResource(branch))).toList();
            if (event.getState() == TxState.PREPARING) {
                postgresBranches.forEach(branch ->
                        branch.setXAResource(PostgresDecisions.wrapResource(BranchResources.getResource(branch))));
            }
        }
    }
}
