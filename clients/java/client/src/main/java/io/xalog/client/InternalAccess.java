package io.xalog.client;

import com.google.protobuf.ByteString;
import io.xalog.client.internal.Store;
import io.xalog.client.internal.commit.FleetCoordinator;
import io.xalog.v1.Error;
import io.xalog.v1.Operation;
import java.util.function.BiPredicate;
import javax.transaction.xa.XAResource;

/** Not part of the API. It lets io.xalog.client.internal reach the package-private members of the API's classes. */
public final class InternalAccess {
    private InternalAccess() {
    }

    public static Store getStore(XalogClient client) {
        return client.getStore();
    }

    public static FleetCoordinator getCoordinator(XalogFleet fleet) {
        return fleet.getCoordinator();
    }

    /** recoveryFilter selects the branches that recover lists, by XID and coordinator context. */
    public static XAResource createRecoveryResource(Store store, BiPredicate<XalogXid, ByteString> recoveryFilter) {
        return new XalogXaResource(store, recoveryFilter);
    }

    /** A resource whose recover lists nothing, and makes no request. */
    public static XAResource createResourceWithoutRecovery(Store store) {
        return new XalogXaResource(store, XalogXaResource.NO_RECOVERY);
    }

    public static boolean isXalogResource(XAResource resource) {
        return resource instanceof AbstractXaResource;
    }

    public static XalogException createFailedCondition(Error error, String storeId, Operation operation) {
        return new ConditionFailedException(error, storeId, operation);
    }

    /** Selects the subclass by the error's code, for the errors that need no further data. */
    public static XalogException createException(Error error, boolean wasSent, Throwable cause) {
        return switch (error.getCode()) {
            case ERROR_CODE_HISTORY_EXPIRED, ERROR_CODE_HISTORY_DIVERGED -> new HistoryUnavailableException(error);
            case ERROR_CODE_PERMISSION_DENIED -> new PermissionDeniedException(error, wasSent);
            case ERROR_CODE_SNAPSHOT_EXPIRED -> new SnapshotExpiredException(error);
            default -> new XalogException(error, wasSent, cause);
        };
    }

    public static OutcomeUnknownException createUnknownOutcome(XalogXid xid, String reason, Throwable cause) {
        return new OutcomeUnknownException(xid, reason, cause);
    }

    public static boolean wasSent(XalogException failure) {
        return failure.wasSent();
    }
}
