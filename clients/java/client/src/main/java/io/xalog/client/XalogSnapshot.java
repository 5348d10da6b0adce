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
    private final String position;

    XalogSnapshot(FleetSnapshot fleetSnapshot, XalogClient client, long snapshotId, String position) {
        super(client, snapshotId);
        this.fleetSnapshot = fleetSnapshot;
        this.position = position;
    }

    /** From here, {@link XalogClient#subscribe(String, byte[])} has the store's later commits. */
    public String getPosition() {
        return position;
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
