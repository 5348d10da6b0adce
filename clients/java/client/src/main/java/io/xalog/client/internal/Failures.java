package io.xalog.client.internal;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import io.xalog.client.ConditionFailedException;
import io.xalog.client.InternalAccess;
import io.xalog.client.XalogException;
import io.xalog.v1.BranchState;
import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;

/** Creates and classifies {@link XalogException}s. */
public final class Failures {
    private static final Metadata.Key<Error> ERROR_TRAILER =
            Metadata.Key.of("xalog-error-bin", ProtoUtils.metadataMarshaller(Error.getDefaultInstance()));

    private Failures() {
    }

    /** The node's error in the trailer of a failed gRPC call, or else UNAVAILABLE. */
    public static Error decodeFailure(Throwable failure) {
        Metadata trailers = Status.trailersFromThrowable(failure);
        Error error = trailers == null ? null : trailers.get(ERROR_TRAILER);
        return error == null ? createUnavailable(describeFailure(failure), false, null).getError() : error;
    }

    public static String describeFailure(Throwable failure) {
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

    public static XalogException createUnavailable(String message, boolean wasSent, Throwable cause) {
        Error.Builder error = Error.newBuilder().setCode(ErrorCode.ERROR_CODE_UNAVAILABLE).setRetryable(true);
        return createException(error.setMessage(message).build(), wasSent, cause);
    }

    public static XalogException createInvalidArgument(String message) {
        Error.Builder error = Error.newBuilder().setCode(ErrorCode.ERROR_CODE_INVALID_ARGUMENT);
        return createException(error.setMessage(message).build(), false, null);
    }

    public static XalogException createRolledBack(String message, boolean isRetryable) {
        Error.Builder error = Error.newBuilder()
                .setCode(ErrorCode.ERROR_CODE_ALREADY_DECIDED)
                .setState(BranchState.BRANCH_STATE_ROLLED_BACK);
        return createException(error.setMessage(message).setRetryable(isRetryable).build(), false, null);
    }

    public static XalogException createException(Error error, boolean wasSent, Throwable cause) {
        return InternalAccess.createException(error, wasSent, cause);
    }

    /** False if the request certainly did not reach the node. */
    public static boolean wasSent(XalogException failure) {
        return InternalAccess.wasSent(failure);
    }

    /** A full node refuses a new branch without recording an outcome, and may refuse its rollback too. */
    public static boolean hasEndedBranch(XalogException failure) {
        return failure.getError().getState() == BranchState.BRANCH_STATE_ROLLED_BACK
                || failure.getCode() == ErrorCode.ERROR_CODE_STORAGE_FULL;
    }

    /**
     * Whether this failure of a request for a vote shows that the branch never votes, without a further rollback. The
     * node has made the rollback durable, or would refuse a copy of the request and the rollback alike.
     */
    public static boolean excludesVote(XalogException failure) {
        return !wasSent(failure) || switch (failure.getCode()) {
            case ERROR_CODE_STORAGE_FULL, ERROR_CODE_OUTCOME_EXPIRED, ERROR_CODE_CLOCK_MISMATCH -> true;
            // A copy may have voted, and an operator may have rolled it back and forgotten that.
            case ERROR_CODE_DUPLICATE_XID, ERROR_CODE_ALREADY_DECIDED -> false;
            default -> failure.getError().getState() == BranchState.BRANCH_STATE_ROLLED_BACK;
        };
    }

    /** Whether later is a failed condition, which the caller must get instead of retrying after earlier. */
    public static boolean hidesCondition(Throwable earlier, Throwable later) {
        return later instanceof ConditionFailedException && earlier instanceof XalogException failure
                && failure.isRetryable();
    }

    /** A decision was refused, because of a fence or an accepted loss of data. */
    public static boolean hasLeftBranchPrepared(XalogException failure) {
        return failure.getCode() == ErrorCode.ERROR_CODE_INVALID_STATE
                && failure.getError().getState() == BranchState.BRANCH_STATE_PREPARED;
    }

    public static boolean isDecidedAs(XalogException failure, BranchState state) {
        return failure.getCode() == ErrorCode.ERROR_CODE_ALREADY_DECIDED && failure.getError().getState() == state;
    }
}
