package io.xalog.client;

import io.xalog.client.internal.Failures;
import io.xalog.v1.BranchState;
import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;

/** A request that the node refused or did not answer. The transaction that made it cannot commit. */
public sealed class XalogException extends RuntimeException
        permits ConditionFailedException, HistoryUnavailableException, OutcomeUnknownException,
        PermissionDeniedException, SnapshotExpiredException {
    private static final long serialVersionUID = 1L;

    private final Error error;
    private final boolean wasSent;
    private final transient long arrivalNanos = System.nanoTime();

    XalogException(Error error, boolean wasSent, Throwable cause) {
        super(error.getCode().name().replace("ERROR_CODE_", "") + ": " + error.getMessage(), cause);
        this.error = error;
        this.wasSent = wasSent;
    }

    /** The node's error code. A connection failure or a timeout is {@code ERROR_CODE_UNAVAILABLE}. */
    public ErrorCode getCode() {
        return error.getCode();
    }

    /** Whether the same work may succeed in a new transaction. */
    public boolean isRetryable() {
        // The node itself rolled the branch back: at a restart, or at the end of its stream or of its timeout.
        return error.getRetryable() || getCode() == ErrorCode.ERROR_CODE_UNKNOWN_XID
                || wasSent && Failures.isDecidedAs(this, BranchState.BRANCH_STATE_ROLLED_BACK) && !error.getHeuristic();
    }

    /** The details, such as the XID that holds a conflicting lock. */
    public Error getError() {
        return error;
    }

    boolean wasSent() {
        return wasSent;
    }

    long getArrivalNanos() {
        return arrivalNanos;
    }
}
