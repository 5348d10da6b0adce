package io.xalog.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.xalog.v1.ChangeFeedGrpc;
import io.xalog.v1.Error;
import io.xalog.v1.SubscribeRequest;
import io.xalog.v1.SubscribeResponse;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** One Subscribe call to one member, on a channel that it owns. It receives at most one response ahead. */
final class Subscription extends ClientCall.Listener<SubscribeResponse> {
    private static final Metadata.Key<String> STORE_ID_KEY =
            Metadata.Key.of("xalog-store-id", Metadata.ASCII_STRING_MARSHALLER);

    private final NodeChannel channel;
    private final ClientCall<SubscribeRequest, SubscribeResponse> call;
    /** Each is a SubscribeResponse, or the Error that ends the call. */
    private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();

    /** Any store is accepted if storeId is null. */
    Subscription(NodeChannel channel, String storeId, SubscribeRequest request) {
        this.channel = channel;
        Metadata metadata = new Metadata();
        if (storeId != null) {
            metadata.put(STORE_ID_KEY, storeId);
        }
        call = channel.newCall(ChangeFeedGrpc.getSubscribeMethod(), CallOptions.DEFAULT);
        call.start(this, metadata);
        call.sendMessage(request);
        call.halfClose();
        call.request(1);
    }

    @Override
    public void onMessage(SubscribeResponse response) {
        events.add(response);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
        events.add(XalogException.decodeFailure(status.asException(trailers)));
    }

    SubscribeResponse readResponse(Duration timeout) throws InterruptedException {
        Object event = events.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
        if (event == null) {
            throw XalogException.createUnavailable("no response arrived within " + timeout, true, null);
        }
        if (event instanceof Error error) {
            throw switch (error.getCode()) {
                case ERROR_CODE_HISTORY_EXPIRED, ERROR_CODE_HISTORY_DIVERGED -> new HistoryUnavailableException(error);
                case ERROR_CODE_PERMISSION_DENIED -> new PermissionDeniedException(error, true);
                default -> new XalogException(error, true, null);
            };
        }
        call.request(1);
        return (SubscribeResponse) event;
    }

    void close() {
        channel.close();
    }
}
