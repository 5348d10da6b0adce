package io.xalog.client.internal.recovery;

import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.NodeFixture;
import io.xalog.client.Operations;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.commit.TransactionIds;
import io.xalog.client.internal.transport.StoreStub;
import io.xalog.v1.Completion;
import io.xalog.v1.ExecuteRequest;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScanBackoffTest extends NodeFixture {
    private static final int ROUND_COUNT = 10_000;

    /** Every scan is skipped, as among hundreds of resolvers. */
    private static long countScans(ScanBackoff backoff, boolean isStoreIdle) {
        return IntStream.range(0, ROUND_COUNT).filter(round -> {
            boolean isDue = backoff.tryStartScan(isStoreIdle);
            if (isDue) {
                backoff.recordScan(true);
            }
            return isDue;
        }).count();
    }

    @Test
    void resolverBacksOffOnlyWhileTheStoreIsIdleAndOthersScanIt() {
        ScanBackoff backoff = new ScanBackoff();
        long idleCount = countScans(backoff, true);
        assertTrue(idleCount > ROUND_COUNT / 32 && idleCount < ROUND_COUNT / 8, idleCount + " scans");
        assertEquals(ROUND_COUNT / 2, countScans(backoff, false));
        backoff.recordScan(false);
        backoff.recordScan(false);
        assertTrue(IntStream.range(0, ROUND_COUNT).allMatch(round -> backoff.tryStartScan(true)));
    }

    @Test
    void nodeReportsAnOldVoteWithoutARequest() throws Exception {
        StoreStub observer = getStub(createClient(node));
        assertFalse(observer.isIdle());
        observer.getStoreId();
        assertTrue(observer.isIdle());

        XalogXid orderedXid = new TransactionIds(System::currentTimeMillis).createId().encodeXid();
        getStub(client).startExecute(ExecuteRequest.newBuilder()
                .setXid(orderedXid.message())
                .addOperations(Operations.put(KEY, VALUE))
                .setCompletion(Completion.COMPLETION_PREPARE)).getResponse();
        waitUntil("the node reports the vote", () -> !observer.isIdle());
        getStub(client).commitUnconditionally(orderedXid);
        waitUntil("the node reports its decision", observer::isIdle);
    }
}
