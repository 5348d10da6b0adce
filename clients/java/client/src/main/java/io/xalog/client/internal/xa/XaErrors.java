package io.xalog.client.internal.xa;

import io.xalog.client.XalogException;
import io.xalog.client.internal.Failures;
import io.xalog.client.internal.branch.XaBranch;
import io.xalog.v1.BranchState;
import javax.transaction.xa.XAException;

/** Maps failures to XA error codes. journal/java-xa-error-codes.md says how the managers react to each. */
public final class XaErrors {
    private XaErrors() {
    }

    public static XAException createException(int errorCode, String message) {
        XAException exception = new XAException(message);
        exception.errorCode = errorCode;
        return exception;
    }

    public static XAException createException(int errorCode, RuntimeException cause) {
        XAException exception = createException(errorCode, cause.getMessage());
        exception.initCause(cause);
        return exception;
    }

    /** The XA_RB* code for a branch that is rollback-only. */
    public static XAException convertBranchFailure(XaBranch branch) {
        RuntimeException failure = branch.getFailure();
        if (branch.hasTimedOut()) {
            return createException(XAException.XA_RBTIMEOUT, failure);
        }
        if (!(failure instanceof XalogException refusal)) {
            return createException(XAException.XA_RBOTHER, failure);
        }
        int errorCode = switch (refusal.getCode()) {
            case ERROR_CODE_LOCK_CONFLICT -> XAException.XA_RBDEADLOCK;
            case ERROR_CODE_CONDITION_FAILED -> XAException.XA_RBINTEGRITY;
            case ERROR_CODE_UNAVAILABLE -> XAException.XA_RBCOMMFAIL;
            case ERROR_CODE_OVERLOADED, ERROR_CODE_STORAGE_FULL -> XAException.XA_RBTRANSIENT;
            case ERROR_CODE_ALREADY_DECIDED, ERROR_CODE_UNKNOWN_XID -> XAException.XA_RBROLLBACK;
            case ERROR_CODE_DUPLICATE_XID, ERROR_CODE_INVALID_STATE -> XAException.XA_RBPROTO;
            default -> XAException.XA_RBOTHER;
        };
        return createException(errorCode, failure);
    }

    /**
     * The code for a refused commit, rollback or forget. Anything that leaves the branch in doubt is
     * XAER_RMFAIL, the only code after which every manager keeps its decision and tries again.
     */
    public static XAException convertDecisionFailure(XalogException failure) {
        int errorCode = switch (failure.getCode()) {
            // Managers take XAER_NOTA for success, so a contrary outcome must be reported as heuristic.
            case ERROR_CODE_ALREADY_DECIDED -> Failures.isDecidedAs(failure, BranchState.BRANCH_STATE_COMMITTED)
                    ? XAException.XA_HEURCOM
                    : XAException.XA_HEURRB;
            case ERROR_CODE_UNKNOWN_XID, ERROR_CODE_OUTCOME_RELEASED, ERROR_CODE_OUTCOME_EXPIRED ->
                    XAException.XAER_NOTA;
            case ERROR_CODE_INVALID_STATE -> XAException.XAER_PROTO;
            default -> XAException.XAER_RMFAIL;
        };
        return createException(errorCode, failure);
    }
}
