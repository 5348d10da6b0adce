package io.xalog.client.internal.commit;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.xalog.client.RequestProxy;
import io.xalog.client.internal.LogicalClock;
import io.xalog.client.internal.Store;
import io.xalog.client.internal.transport.IdleChannels;
import io.xalog.client.internal.transport.MultiplexStream;
import io.xalog.client.internal.transport.StoreConnection;
import io.xalog.client.internal.transport.StoreStub;
import io.xalog.v1.ExecuteRequest;
import io.xalog.v1.HistoryPoint;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Carries one client's requests to a {@link ModelNode}, and loses, delays, reorders and duplicates them. It replaces
 * the connection, and the real-time timeouts and repetitions of {@link StoreStub}.
 */
final class SeededStream extends MultiplexStream {
    private static final int TIMEOUT_MILLIS = 3000;
    private static final int MAX_DELAY_MILLIS = 2 * TIMEOUT_MILLIS;
    private static final Duration UNREACHED_TIMEOUT = Duration.ofHours(1);
    private static final Exception TIMEOUT = Status.UNAVAILABLE.asException();

    private final SeededTimer timer;
    private final ModelNode node;
    /** Gets each Execute, and must run the timer for as long as its caller would block. */
    private final BiConsumer<ExecuteRequest, CompletableFuture<MultiplexResponse>> executeListener;
    private long outageEndNanos;

    SeededStream(SeededTimer timer, ModelNode node,
            BiConsumer<ExecuteRequest, CompletableFuture<MultiplexResponse>> executeListener) {
        super(IdleChannels.createChannel());
        this.timer = timer;
        this.node = node;
        this.executeListener = executeListener;
    }

    private int drawDelayMillis() {
        return timer.drawNumber(timer.drawFault() ? MAX_DELAY_MILLIS : 5);
    }

    @Override
    public CompletableFuture<MultiplexResponse> sendRequest(MultiplexRequest.Builder builder) {
        MultiplexRequest request = builder.build();
        CompletableFuture<MultiplexResponse> result = new CompletableFuture<>();
        if (timer.getNanoTime() >= outageEndNanos && !timer.drawFault()) {
            // The owner and the resolvers race only if a client falls silent after its vote.
            if (RequestProxy.isVote(request) && (timer.drawFault() || timer.drawFault())) {
                outageEndNanos =
                        timer.getNanoTime() + TimeUnit.MILLISECONDS.toNanos(timer.drawNumber(MAX_DELAY_MILLIS));
            }
            timer.scheduleTask(drawDelayMillis(), () -> {
                MultiplexResponse response = node.handleRequest(request).build();
                if (timer.getNanoTime() >= outageEndNanos && !timer.drawFault()) {
                    timer.scheduleTask(drawDelayMillis(), () -> result.complete(response));
                }
            });
        }
        if (timer.drawFault()) {
            timer.scheduleTask(drawDelayMillis(), () -> node.handleRequest(request));
        }
        timer.scheduleTask(TIMEOUT_MILLIS, () -> result.completeExceptionally(TIMEOUT));
        if (request.hasExecute()) {
            executeListener.accept(request.getExecute(), result);
        }
        return result;
    }

    @Override
    public long getLastResponseTime() {
        return LogicalClock.getTime();
    }

    Store createStore(int storeIndex) {
        ByteString storeId = ByteString.fromHex(("0" + (storeIndex + 1)).repeat(16));
        StoreConnection connection = new StoreConnection("127.0.0.1:" + (storeIndex + 1), null, storeId) {
            @Override
            public MultiplexStream findOpenStream() {
                return SeededStream.this;
            }

            @Override
            public MultiplexStream findLatestStream() {
                return SeededStream.this;
            }
        };
        StoreStub stub = new StoreStub(connection, UNREACHED_TIMEOUT, null) {
            @Override
            public HistoryPoint getHistoryPoint() {
                return HistoryPoint.newBuilder().setStoreId(storeId).build();
            }

            @Override
            public CompletableFuture<MultiplexResponse> deliverDecision(MultiplexRequest request) {
                return sendRequest(request.toBuilder()).exceptionallyCompose(failure -> deliverDecision(request));
            }
        };
        return new Store(null, connection, stub, UNREACHED_TIMEOUT, false);
    }
}
