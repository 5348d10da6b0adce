package io.xalog.client.internal.branch;

import static io.xalog.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.xalog.client.ConditionFailedException;
import io.xalog.client.FleetFixture;
import io.xalog.client.OperationBatch;
import io.xalog.client.Operations;
import io.xalog.client.RequestProxy.Fault;
import io.xalog.client.Retries;
import io.xalog.client.XalogException;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.Operation;
import io.xalog.v1.OperationResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import javax.transaction.xa.Xid;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The second store is slow, silent or down. */
class SlowStoreTest extends FleetFixture {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final List<OperationResult> results = new ArrayList<>();

    private int countExecutes(int storeIndex) {
        return proxies.get(storeIndex).listRequests(MultiplexRequest::hasExecute).size();
    }

    @BeforeEach
    void createFleet() throws Exception {
        useFleet(TIMEOUT);
        // A scan's late response would end the second store's silence, or make the first store silent too.
        stopScans();
        // Silence lasts until the next response.
        waitUntil("no store is silent", () -> fleet.getClients().stream().allMatch(store -> {
            getStub(store).getStoreId();
            return getStub(store).estimateLatencyNanos() < Long.MAX_VALUE;
        }));
    }

    private void delayOneResponse() throws Exception {
        proxies.get(1).setFault(MultiplexRequest::hasExecute, Fault.DELAY_RESPONSE);
        Future<?> read = runInBackground(() -> {
            runWork(xid, (first, second) -> second.get(KEY));
            resource.rollback(xid);
            return null;
        });
        waitUntil("the read is sent", () -> countExecutes(1) == 1);
        Thread.sleep(300);
        proxies.get(1).endFaults();
        read.get();
    }

    private long estimateSecondLatencyNanos() {
        return getStub(fleet.getClients().get(1)).estimateLatencyNanos();
    }

    private Void runBooking(Operation slowOperation) throws Exception {
        return Retries.callTransaction(TIMEOUT, () -> {
            Xid attemptXid = createXid();
            runWork(attemptXid, (first, second) -> results.addAll(new OperationBatch()
                    .addOperations(first, Operations.add(KEY, 1)).addOperations(second, slowOperation).execute()));
            resource.commit(attemptXid, true);
            return null;
        });
    }

    @Test
    void bookingLocksNothingElsewhereWhileItWaits() throws Exception {
        delayOneResponse();
        proxies.get(1).setFault(MultiplexRequest::hasExecute, Fault.DELAY_RESPONSE);
        assertBookingWaitsForSecondStore();
    }

    @Test
    void bookingLocksNothingElsewhereWhileAStoreIsSilent() throws Exception {
        proxies.get(1).setFault(request -> true, Fault.DELAY_RESPONSE);
        Future<?> read = runInBackground(() -> fleet.getClients().get(1).get("other".getBytes(UTF_8)));
        waitUntil("the stream is silent", () -> estimateSecondLatencyNanos() == Long.MAX_VALUE);
        assertBookingWaitsForSecondStore();
        read.get();
        waitUntil("the stream is not silent", () -> estimateSecondLatencyNanos() < Long.MAX_VALUE);
    }

    @Test
    void bookingLocksNothingElsewhereWhileAStoreIsDown() throws Exception {
        proxies.get(1).close();
        assertThrows(XalogException.class, () -> fleet.getClients().get(1).get(KEY));
        // A nested call is not retried.
        Retries.runTransaction(
                TIMEOUT, () -> assertThrows(XalogException.class, () -> runBooking(Operations.add(KEY, 2))));
        assertEquals(0, countExecutes(0));
    }

    private void assertBookingWaitsForSecondStore() throws Exception {
        int earlierCount = countExecutes(1);
        Future<?> booking = runInBackground(() -> runBooking(Operations.add(KEY, 2)));
        waitUntil("the slow branch is sent", () -> countExecutes(1) > earlierCount);
        Thread.sleep(100);
        assertEquals(0, countExecutes(0));
        proxies.get(1).endFaults();
        booking.get();
        assertEquals(List.of(1L, 2L),
                results.stream().map(result -> result.getValue().asReadOnlyByteBuffer().getLong()).toList());
    }

    @Test
    void failureOfTheSlowBranchSendsNoOther() throws Exception {
        delayOneResponse();
        assertThrows(ConditionFailedException.class, () -> runBooking(Operations.add(KEY, -1, 0)));
        assertEquals(0, countExecutes(0));
    }
}
