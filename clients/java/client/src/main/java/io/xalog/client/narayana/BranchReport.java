package io.xalog.client.narayana;

import com.arjuna.ats.internal.jta.resources.arjunacore.XAResourceRecord;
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

    static BranchReport findReport(XAResourceRecord record) {
        List<Throwable> failures = new ArrayList<>();
        record.getDeferredThrowables(failures);
        if (failures.isEmpty() || !(failures.get(failures.size() - 1) instanceof XAException failure)) {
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
