package io.xalog.client.atomikos;

import com.atomikos.icatch.CompositeTransaction;
import com.atomikos.icatch.Participant;
import com.atomikos.icatch.SubTxAwareParticipant;
import com.atomikos.icatch.imp.CoordinatorImp;
import java.util.List;

/** A single participant is not prepared, so {@link CoordinatorObserver} would not check it. */
record OnePhaseCheck(CoordinatorObserver observer) implements SubTxAwareParticipant {
    /**
     * Runs after the synchronizations and before the commit, and must not throw. setRollbackOnly adds a participant,
     * so Atomikos then prepares, and the observer's check gives the caller the reason.
     */
    @Override
    public void committed(CompositeTransaction transaction) {
        if (transaction.getCompositeCoordinator() instanceof CoordinatorImp coordinator) {
            List<Participant> participants = List.copyOf(coordinator.getParticipants());
            try {
                if (participants.size() == 1) {
                    observer.findResources(coordinator.getCoordinatorId()).ifPresent(BranchResources::restoreResources);
                    CoordinatorObserver.checkParticipant(participants.get(0));
                    observer.findResources(coordinator.getCoordinatorId()).ifPresent(BranchResources::checkTransaction);
                }
            } catch (IllegalStateException exception) {
                transaction.setRollbackOnly();
            }
        }
    }

    @Override
    public void rolledback(CompositeTransaction transaction) {
    }
}
