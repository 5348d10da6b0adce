package io.xalog.client.internal.transport;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.xalog.client.NodeFixture;
import io.xalog.client.log.DecisionLog;
import io.xalog.testing.XalogGroup;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.HistoryPoint;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AcceptedLossTest extends NodeFixture {
    /** The log's point has the timeline of a copy whose loss was accepted. The group is the original. */
    @Test
    void propertyDoesNotAcceptAGroupThatARestoredCopyHasReplaced() throws Exception {
        XalogGroup group = closeAfterTest(new XalogGroup(directory));
        useClient(configureClient(group.getEndpoint()));
        String storeId = client.getStoreId();
        HistoryPoint point = HistoryPoint.newBuilder()
                .setStoreId(ByteString.copyFrom(HexFormat.of().parseHex(storeId)))
                .addTimelineIds(1L << 62)
                .setIncarnation(1L << 62)
                .setSyncedPosition(1)
                .build();
        DecisionLog log = closeAfterTest(DecisionLog.openLog(directory.resolve("decisions")));
        log.writeRecords(Map.of("store/" + storeId, point.toByteArray()));
        // It names this store alone, so it affects no other test.
        System.setProperty("xalog.acceptDataLoss", storeId + ":" + point.getIncarnation() + ":1");

        useClient(configureClient(group.getEndpoint()));
        getStub(client).rememberStore(log, "group");
        String message = assertError(ErrorCode.ERROR_CODE_STALE_STORE, () -> client.get(KEY)).getMessage();
        assertTrue(message.contains("-Dxalog.acceptDataLoss=" + System.getProperty("xalog.acceptDataLoss")), message);
    }
}
