package io.xalog.client.internal.transport;

import io.xalog.client.internal.Failures;
import io.xalog.v1.Operation;
import java.util.List;

/** Keeps operations from a node that would ignore their fields. The members of a group may differ in version. */
final class ProtocolVersions {
    private static final int FIELDS_VERSION = 2;

    private ProtocolVersions() {
    }

    static void checkOperations(List<Operation> operations, int nodeVersion) {
        if (Integer.compareUnsigned(nodeVersion, FIELDS_VERSION) < 0 && operations.stream()
                .anyMatch(operation -> operation.hasUpdate() || operation.getGet().getRangesCount() > 0)) {
            throw Failures.createInvalidArgument("it has protocol version " + nodeVersion
                    + ", and field updates and ranged gets require " + FIELDS_VERSION + "; upgrade every member");
        }
    }
}
