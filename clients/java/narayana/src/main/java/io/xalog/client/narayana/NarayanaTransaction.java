package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.coordinator.ActionStatus;
import com.arjuna.ats.arjuna.coordinator.BasicAction;
import com.arjuna.ats.jta.xa.XATxConverter;
import com.arjuna.ats.jta.xa.XidImple;
import io.xalog.client.internal.xa.ManagedTransaction;
import io.xalog.client.jdbc.EndedBranches;
import jakarta.transaction.HeuristicMixedException;
import java.util.Objects;
import java.util.stream.Stream;
import javax.transaction.xa.Xid;

/** The state of one of Narayana's transactions. */
record NarayanaTransaction(BasicAction action) implements ManagedTransaction {
    /** Causes can form a cycle. */
    private static final int MAX_CAUSE_COUNT = 100;

    @Override
    public Object getId() {
        return action.get_uid();
    }

    @Override
    public Outcome getOutcome() {
        return switch (action.status()) {
            case ActionStatus.RUNNING -> Outcome.ACTIVE;
            case ActionStatus.ABORT_ONLY, ActionStatus.ABORTING, ActionStatus.ABORTED -> Outcome.ROLLED_BACK;
            default -> Outcome.POSSIBLY_COMMITTED;
        };
    }

    /** The status is then ABORTED, and only the exception or EndedBranches tells. */
    @Override
    public boolean hasMixedOutcome(Exception workFailure) {
        if (EndedBranches.findRefusal(action) != null) {
            return true;
        }
        return Stream.<Throwable>iterate(workFailure, Objects::nonNull, Throwable::getCause)
                .limit(MAX_CAUSE_COUNT)
                .anyMatch(HeuristicMixedException.class::isInstance);
    }

    @Override
    public boolean hasBranch(Xid xid) {
        return xid.getFormatId() == XATxConverter.FORMAT_ID
                && new XidImple(xid).getTransactionUid().equals(action.get_uid());
    }
}
