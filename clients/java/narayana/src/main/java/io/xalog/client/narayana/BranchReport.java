package io.xalog.client.narayana;

import com.arjuna.ats.internal.jta.resources.arjunacore.XAResourceRecord;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import javax.transaction.xa.XAException;

/**
 * What a resource's latest error shows of its branch. Narayana also takes XAER_RMERR and XAER_PROTO for a rollback, and
 * never calls the branch again, but PostgreSQL returns them for one that is still prepared or is committing.
 */
enum BranchReport {
    /** Narayana's reading of the result is correct. */
    PLAIN,
    /** The branch may still be prepared. */
    UNKNOWN,
    NOT_FOUND,
    ROLLED_BACK,
    /** The resource has committed some of the branch by itself, or may have. */
    HEURISTIC;

    /** The SQLSTATE with which PostgreSQL refuses to commit a transaction that is not prepared. */
    private static final String UNDEFINED_OBJECT = "42704";

    private static Throwable findLatestFailure(XAResourceRecord record) {
        List<Throwable> failures = new ArrayList<>();
        record.getDeferredThrowables(failures);
        return failures.isEmpty() ? null : failures.get(failures.size() - 1);
    }

    /**
     * Requires that the latest call was the branch's first commit. After a failed statement, PostgreSQL rolls back in
     * place of the prepare, and its driver still votes to commit. To a later commit, it would answer alike either way.
     */
    static boolean wasRolledBackBeforeCommit(XAResourceRecord record) {
        return findReport(record) == ROLLED_BACK || isMissingInPostgres(record);
    }

    /** PostgreSQL gives the same answer after a rollback and after an operator's COMMIT PREPARED. */
    static boolean isMissingInPostgres(XAResourceRecord record) {
        return findLatestFailure(record) instanceof XAException failure
                && failure.getCause() instanceof SQLException cause && UNDEFINED_OBJECT.equals(cause.getSQLState());
    }

    static BranchReport findReport(XAResourceRecord record) {
        if (!(findLatestFailure(record) instanceof XAException failure)) {
            return PLAIN;
        }
        return switch (failure.errorCode) {
            case XAException.XAER_RMFAIL, XAException.XA_RETRY -> PLAIN;
            case XAException.XAER_NOTA -> NOT_FOUND;
            case XAException.XA_HEURCOM, XAException.XA_HEURMIX, XAException.XA_HEURHAZ -> HEURISTIC;
            case XAException.XA_HEURRB -> ROLLED_BACK;
            default -> failure.errorCode >= XAException.XA_RBBASE && failure.errorCode <= XAException.XA_RBEND
                    ? ROLLED_BACK : UNKNOWN;
        };
    }
}
