package io.xalog.client;

import io.xalog.v1.Operation;
import io.xalog.v1.OperationResult;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One store's rows at one instant. It is thread-safe. Reads take no lock, and throw {@link SnapshotExpiredException}
 * once the store no longer has the snapshot.
 */
public final class XalogSnapshot extends UnlockedReader implements AutoCloseable {
    private final FleetSnapshot fleetSnapshot;

    XalogSnapshot(FleetSnapshot fleetSnapshot, XalogClient client, long snapshotId) {
        super(client, snapshotId);
        this.fleetSnapshot = fleetSnapshot;
    }

    /** Like {@link #scan}, but requests each page when the stream reaches it. */
    public Stream<Row> streamRows(byte[] startKey, byte[] endKey, ScanOption... options) {
        return streamRows(startKey, endKey, 0, options);
    }

    /** Whether a read so far has omitted the write of a branch in doubt whose commit may be acknowledged already. */
    public boolean hasUndecidedWrite() {
        return isFlagged();
    }

    /** Releases the snapshot on all of its stores. */
    @Override
    public void close() {
        fleetSnapshot.close();
    }

    @Override
    List<OperationResult> executeOperations(Supplier<List<Operation>> operations) {
        fleetSnapshot.renewIfDue();
        return super.executeOperations(operations);
    }
}
