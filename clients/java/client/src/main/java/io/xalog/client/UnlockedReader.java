package io.xalog.client;

import io.xalog.v1.Operation;
import io.xalog.v1.OperationResult;
import java.util.List;
import java.util.function.Supplier;

/** Reads a snapshot, or the last committed rows, and remembers whether a result was flagged. */
sealed class UnlockedReader extends KeyValueReader permits XalogSnapshot {
    /** The snapshot ID that reads the last committed rows. */
    static final long NO_SNAPSHOT = 0;

    private final XalogClient client;
    private final long snapshotId;
    private volatile boolean isFlagged;

    UnlockedReader(XalogClient client, long snapshotId) {
        this.client = client;
        this.snapshotId = snapshotId;
    }

    final boolean isFlagged() {
        return isFlagged;
    }

    @Override
    List<OperationResult> executeOperations(Supplier<List<Operation>> operations) {
        List<OperationResult> results =
                client.executeOperations(() -> operations.get().stream().map(this::convertOperation).toList());
        if (results.stream().anyMatch(OperationResult::getHasUndecidedWrite)) {
            isFlagged = true;
        }
        return results;
    }

    /** The node refuses any other operation than these two. A snapshot ignores last_committed. */
    final Operation convertOperation(Operation operation) {
        Operation.Builder builder = operation.toBuilder();
        if (operation.hasGet()) {
            builder.getGetBuilder().setSnapshotId(snapshotId).setLastCommitted(true);
        } else if (operation.hasScan()) {
            builder.getScanBuilder().setSnapshotId(snapshotId).setLastCommitted(true);
        }
        return builder.build();
    }
}
