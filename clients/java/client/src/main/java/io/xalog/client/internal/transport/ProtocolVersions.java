package io.xalog.client.internal.transport;

import io.xalog.client.internal.Failures;
import io.xalog.v1.Operation;
import java.util.List;

/** Keeps operations from a node that would ignore their fields. The members of a group may differ in version. */
final class ProtocolVersions {
    private ProtocolVersions() {
    }

    static void checkOperations(List<Operation> operations, int nodeVersion) {
        if (Integer.compareUnsigned(nodeVersion, 2) < 0
                && operations.stream().anyMatch(ProtocolVersions::requiresVersion2)) {
            throw Failures.createInvalidArgument("it has protocol version " + nodeVersion + ", and range deletes, "
                    + "estimates, keys-only scans, field updates and ranged gets require 2; upgrade every member");
        }
    }

    private static boolean requiresVersion2(Operation operation) {
        return switch (operation.getKindCase()) {
            case UPDATE, DELETE_RANGE, ESTIMATE_RANGE -> true;
            case GET -> operation.getGet().getRangesCount() > 0;
            case SCAN -> operation.getScan().getKeysOnly();
            case PUT, DELETE, ADD, INCREMENT, CHECK, KIND_NOT_SET -> false;
        };
    }
}
