package io.xalog.client;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import io.xalog.v1.BranchState;
import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;

/** A request that the node refused or did not answer. The transaction that made it cannot commit. */
public sealed class XalogException extends RuntimeException
        permits ConditionFailedException, HistoryUnavailableException, OutcomeUnknownException,
        PermissionDeniedException, SnapshotExpiredException {
    private static final long serialVersionUID = 1L;
    private static final Metadata.Key<Error> ERROR_TRAILER =
            Metadata.Key.of("xalog-error-bin", ProtoUtils.metadataMarshaller(Error.getDefaultInstance()));

    private final Error error;
    private final boolean wasSent;
    private final transient long arrivalNanos = System.nanoTime();

    XalogException(Error error, boolean wasSent, Throwable cause) {
        super(error.getCode().name().replace("ERROR_CODE_", "") + ": " + error.getMessage(), cause);
        this.error = error;
        this.wasSent = wasSent;
    }

    /** The node's error in the trailer of a failed gRPC call, or else UNAVAILABLE. */
    static Error decodeFailure(Throwable failure) {
        Metadata trailers = Status.trailersFromThrowable(failure);
        Error error = trailers == null ? null : trailers.get(ERROR_TRAILER);
        return error == null ? createUnavailable(describeFailure(failure), false, null).getError() : error;
    }

    static String describeFailure(Throwable failure) {
        Status status = Status.fromThrowable(failure);
        String reason = status.getDescription() == null ? status.getCode().name() : status.getDescription();
        Throwable cause = status.getCause();
        if (cause == null) {
            return reason;
        }
        // Netty wraps the cause of a failed TLS handshake.
        while (cause.getCause() != null) {
            cause = cause.getCause();
        }
        return reason + ": " + cause.getMessage();
    }

    static XalogException createUnavailable(String message, boolean wasSent, Throwable cause) {
        Error.Builder error = Error.newBuilder().setCode(ErrorCode.ERROR_CODE_UNAVAILABLE).setRetryable(true);
        return new XalogException(error.setMessage(message).build(), wasSent, cause);
    }

    static XalogException createInvalidArgument(String message) {
        Error.Builder error = Error.newBuilder().setCode(ErrorCode.ERROR_CODE_INVALID_ARGUMENT);
        return new XalogException(error.setMessage(message).build(), false, null);
    }

    static XalogException createRolledBack(String message, boolean isRetryable) {
        Error.Builder error = Error.newBuilder()
                .setCode(ErrorCode.ERROR_CODE_ALREADY_DECIDED)
                .setState(BranchState.BRANCH_STATE_ROLLED_BACK);
        return new XalogException(error.setMessage(message).setRetryable(isRetryable).build(), false, null);
    }

    /** The node's error code. A connection failure or a timeout is {@code ERROR_CODE_UNAVAILABLE}. */
    public ErrorCode getCode() {
        return error.getCode();
    }

    /** Whether the same work may succeed in a new transaction. */
    public boolean isRetryable() {
        // The node itself rolled the branch back: at a restart, or at the end of its stream or of its timeout.
        return error.getRetryable() || getCode() == ErrorCode.ERROR_CODE_UNKNOWN_XID
                || wasSent && isDecidedAs(BranchState.BRANCH_STATE_ROLLED_BACK) && !error.getHeuristic();
    }

    /** The details, such as the XID that holds a conflicting lock. */
    public Error getError() {
        return error;
    }

    /** False if the request certainly did not reach the node. */
    boolean wasSent() {
        return wasSent;
    }

    /** A full node refuses a new branch without recording an outcome, and may refuse its rollback too. */
    boolean hasEndedBranch() {
        return error.getState() == BranchState.BRANCH_STATE_ROLLED_BACK
                || getCode() == ErrorCode.ERROR_CODE_STORAGE_FULL;
    }

    /**
     * Whether this failure of a request for a vote shows that the branch never votes, without a further rollback. The
     * node has made the rollback durable, or would refuse a copy of the request and the rollback alike.
     */
    boolean excludesVote() {
        return !wasSent || switch (getCode()) {
            case ERROR_CODE_STORAGE_FULL, ERROR_CODE_OUTCOME_EXPIRED, ERROR_CODE_CLOCK_MISMATCH -> true;
            // A copy may have voted, and an operator may have rolled it back and forgotten that.
            case ERROR_CODE_DUPLICATE_XID, ERROR_CODE_ALREADY_DECIDED -> false;
            default -> error.getState() == BranchState.BRANCH_STATE_ROLLED_BACK;
        };
    }

    long getArrivalNanos() {
        return arrivalNanos;
    }

    /** A decision was refused, because of a fence or an accepted loss of data. */
    boolean hasLeftBranchPrepared() {
        return getCode() == ErrorCode.ERROR_CODE_INVALID_STATE && error.getState() == BranchState.BRANCH_STATE_PREPARED;
    }

    boolean isDecidedAs(BranchState state) {
        return getCode() == ErrorCode.ERROR_CODE_ALREADY_DECIDED && error.getState() == state;
    }
}
