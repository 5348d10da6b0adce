package io.xalog.client.atomikos;

import com.atomikos.datasource.xa.XID;
import com.atomikos.icatch.CompositeTransaction;
import com.atomikos.recovery.TxState;
import io.xalog.client.internal.xa.ManagedTransaction;
import io.xalog.client.jdbc.EndedBranches;
import javax.transaction.xa.Xid;

/** The state of one of Atomikos's transactions. That is COMMITTED also after a one-phase commit has rolled back. */
record AtomikosTransaction(CompositeTransaction transaction) implements ManagedTransaction {
    @Override
    public Outcome getOutcome() {
        return switch (transaction.getState()) {
            case ACTIVE -> Outcome.ACTIVE;
            case MARKED_ABORT, ABORTING, ABORTED -> Outcome.ROLLED_BACK;
            default -> Outcome.POSSIBLY_COMMITTED;
        };
    }

    @Override
    public boolean hasMixedOutcome(Exception workFailure) {
        return transaction.getState() == TxState.HEUR_MIXED
                || EndedBranches.findRefusal(transaction.getCompositeCoordinator()) != null;
    }

    @Override
    public boolean hasBranch(Xid xid) {
        return new XID(xid).getGlobalTransactionIdAsString().equals(transaction.getTid());
    }
}
