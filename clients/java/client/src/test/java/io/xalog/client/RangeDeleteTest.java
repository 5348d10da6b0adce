package io.xalog.client;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.RequestProxy.Fault;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.MultiplexRequest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RangeDeleteTest extends NodeFixture {
    private static final int ROW_COUNT = 5000;
    private static final KeyRange PREFIX = KeyRange.ofPrefix(encode("b/"));
    private static final byte[] EMPTY = new byte[0];

    @BeforeEach
    void insertRows() {
        try (LocalTransaction transaction = client.beginTransaction()) {
            for (int index = 0; index < ROW_COUNT; index++) {
                transaction.put(encode("b/%04d".formatted(index)), VALUE);
            }
            transaction.put(KEY, VALUE);
            transaction.commit();
        }
    }

    /** Each key is followed by its value, which must be empty. */
    private List<String> listKeys() {
        return client.scan(EMPTY, EMPTY, ScanOption.KEYS_ONLY).stream()
                .map(row -> new String(row.key(), StandardCharsets.UTF_8) + "=" + row.value().length).toList();
    }

    @Test
    void rangeDeleteSkipsAndNamesAKeyInDoubt() throws Exception {
        assertEquals(new RangeEstimate(ROW_COUNT, ROW_COUNT * 11, true), client.estimateRange(PREFIX));
        runBranch(xid, branch -> branch.put(encode("b/0007"), VALUE));
        resource.prepare(xid);
        RangeDelete delete = client.deleteRange(PREFIX);
        assertEquals(ROW_COUNT - 1, delete.getRowCount());
        assertEquals((ROW_COUNT - 1) * 11, delete.getByteCount());
        assertTrue(delete.isExact());
        assertNull(delete.getRemainingKeys());
        assertEquals(1, delete.getSkippedCount());
        assertArrayEquals(encode("b/0007"), delete.getSkippedKeys().get(0));
        resource.commit(xid, false);
        assertEquals(List.of("b/0007=0", "key=0"), listKeys());
    }

    @Test
    void rangeDeleteRequiresAnUpperBound() {
        for (KeyRange keys : List.of(KeyRange.ofPrefix(EMPTY), KeyRange.of(KEY, EMPTY))) {
            assertEquals(ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
                    assertThrows(XalogException.class, () -> client.deleteRange(keys)).getCode());
        }
        assertEquals(ROW_COUNT + 1, listKeys().size());
    }

    @Test
    void countIsExactUnlessACommittedBatchLostItsResponse() throws Exception {
        RequestProxy proxy = closeAfterTest(new RequestProxy(node.getEndpoint()));
        XalogClient proxiedClient = closeAfterTest(configureClient(proxy.getEndpoint()).build());
        for (Fault fault : List.of(Fault.LOSE_REQUEST, Fault.LOSE_RESPONSE)) {
            insertRows();
            AtomicInteger batchCount = new AtomicInteger();
            proxy.setFault((MultiplexRequest request) -> request.hasExecute() && batchCount.incrementAndGet() == 2,
                    fault);
            RangeDelete delete = proxiedClient.deleteRange(PREFIX);
            assertEquals(fault == Fault.LOSE_REQUEST, delete.isExact());
            assertEquals(delete.isExact(), delete.getRowCount() == ROW_COUNT);
            assertEquals(List.of("key=0"), listKeys());
        }
    }
}
