package io.xalog.client.jdbc;

import com.google.common.collect.MapMaker;
import java.util.Map;

/**
 * For the managers' adapters: the transactions with xalog whose PostgreSQL branch an SQL statement has ended. That may
 * have been a COMMIT, so their rollback is not known to be complete, and their work must not be repeated.
 */
public final class EndedBranches {
    /** By the manager's object of the transaction. */
    private static final Map<Object, EndedBranchException> REFUSALS = new MapMaker().weakKeys().makeMap();

    /** The refusal of a check in {@link PostgresTransactions}. */
    static final class EndedBranchException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        EndedBranchException(String message) {
            super(message);
        }
    }

    private EndedBranches() {
    }

    /** Has no effect unless failure, which may be null, reports an ended branch. */
    public static void recordFailure(Object transaction, Throwable failure) {
        if (failure instanceof EndedBranchException refusal) {
            REFUSALS.putIfAbsent(transaction, refusal);
        }
    }

    /** Returns null unless transaction has an ended branch. */
    public static IllegalStateException findRefusal(Object transaction) {
        return REFUSALS.get(transaction);
    }
}
