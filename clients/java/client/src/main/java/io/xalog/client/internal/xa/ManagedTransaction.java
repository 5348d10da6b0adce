package io.xalog.client.internal.xa;

import javax.transaction.xa.Xid;

/** A manager's view of one transaction, which covers the participants that the client cannot see. */
public interface ManagedTransaction {
    /** What is known about the effects of a transaction or a branch. */
    enum Outcome {
        ACTIVE,
        /** It is certain never to commit. */
        ROLLED_BACK,
        POSSIBLY_COMMITTED,
    }

    /** Equal for all views of one transaction. */
    default Object getId() {
        return this;
    }

    /** Also valid after the transaction's end. */
    Outcome getOutcome();

    /** Whether a participant may have committed against a rollback. workFailure is what the application threw. */
    boolean hasMixedOutcome(Exception workFailure);

    boolean hasBranch(Xid xid);
}
