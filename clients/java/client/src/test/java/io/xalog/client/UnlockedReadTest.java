package io.xalog.client;

import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.v1.ErrorCode;
import io.xalog.v1.MultiplexRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnlockedReadTest extends NodeFixture {
    private static final byte[] NO_BOUND = {};

    @Test
    void lastCommittedReadsFlagAnUndecidedWrite() throws Exception {
        commitPut(KEY, encode("old"));
        preparePut();
        assertArrayEquals(encode("old"), client.getLastCommitted(KEY).value());
        assertTrue(client.getLastCommitted(KEY).hasUndecidedWrite());
        assertEquals(new LastCommitted<byte[]>(null, false), client.getLastCommitted(OTHER_KEY));
        assertTrue(client.scanLastCommitted(NO_BOUND, NO_BOUND, 0).hasUndecidedWrite());
        resource.commit(xid, false);
        LastCommitted<List<KeyValueReader.Row>> rows = client.scanLastCommitted(NO_BOUND, NO_BOUND, 0);
        assertArrayEquals(VALUE, rows.value().get(0).value());
        assertFalse(rows.hasUndecidedWrite());
    }

    @Test
    void snapshotStreamsItsRowsOverSeveralPagesUntilItIsClosed() {
        List<Byte> keys = List.of((byte) 4, (byte) 3, (byte) 2, (byte) 1, (byte) 0);
        keys.forEach(key -> commitPut(new byte[] {key}, new byte[1 << 20]));
        XalogSnapshot snapshot = client.createSnapshot();
        commitPut(KEY, VALUE);
        assertNull(snapshot.get(KEY));
        assertEquals(keys,
                snapshot.streamRows(NO_BOUND, NO_BOUND, ScanOption.REVERSE).map(row -> row.key()[0]).toList());
        assertError(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, () -> snapshot.execute(Operations.put(KEY, VALUE)));
        snapshot.close();
        assertThrows(SnapshotExpiredException.class, () -> snapshot.get(KEY));
    }

    @Test
    void readsOfOneStoreKeepAFleetSnapshotFromExpiring() throws Exception {
        XalogClient other = createClient(startNode("second"));
        waitUntilConnected(other);
        // A stall of the machine can expire a snapshot too. Without renewals, every timeout fails.
        for (Duration timeout : List.of(Duration.ofSeconds(3), Duration.ofSeconds(10))) {
            try {
                assertReadsRenewSnapshot(other, timeout);
                return;
            } catch (SnapshotExpiredException expiry) {
                System.err.println("repeating the test after " + expiry);
            }
        }
        assertReadsRenewSnapshot(other, Duration.ofSeconds(30));
    }

    /** A stall can expire the snapshot, but cannot prevent the request. */
    @Test
    void readAfterAQuarterOfTheTimeoutRenewsTheOtherStore() throws Exception {
        RequestProxy proxy = closeAfterTest(new RequestProxy(startNode("second").getEndpoint()));
        XalogClient other = closeAfterTest(configureClient(proxy.getEndpoint()).build());
        waitUntilConnected(other);
        FleetSnapshot snapshot = closeAfterTest(FleetSnapshot.create(List.of(client, other), Duration.ofSeconds(3)));
        Thread.sleep(800);
        try {
            snapshot.getSnapshot(client).get(KEY);
        } catch (SnapshotExpiredException expiry) {
            System.err.println("continuing the test after " + expiry);
        }
        waitUntil("the other store gets a renewal", () -> !proxy.listRequests(MultiplexRequest::hasRead).isEmpty());
    }

    private void assertReadsRenewSnapshot(XalogClient other, Duration timeout) throws InterruptedException {
        FleetSnapshot idle = closeAfterTest(FleetSnapshot.create(List.of(other), timeout));
        FleetSnapshot snapshot = closeAfterTest(FleetSnapshot.create(List.of(client, other), timeout));
        for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < timeout.plusMillis(500).toNanos();) {
            snapshot.getSnapshot(client).get(KEY);
            Thread.sleep(100);
        }
        assertNull(snapshot.getSnapshot(other).get(KEY));
        assertThrows(SnapshotExpiredException.class, () -> idle.getSnapshot(other).get(KEY));
    }

    @Test
    void twoClientsOfOneStoreAreRefused() {
        assertError(ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
                () -> FleetSnapshot.create(List.of(client, createClient(node))));
    }
}
