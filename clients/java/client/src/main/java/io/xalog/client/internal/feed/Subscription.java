package io.xalog.client.internal.feed;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.xalog.client.internal.Failures;
import io.xalog.client.internal.transport.Http2Channel;
import io.xalog.v1.ChangeFeedGrpc;
import io.xalog.v1.Error;
import io.xalog.v1.SubscribeRequest;
import io.xalog.v1.SubscribeResponse;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** One Subscribe call to one member, on a channel that it owns. It receives about 4 MiB ahead. */
public final class Subscription extends ClientCall.Listener<SubscribeResponse> {
    private static final Metadata.Key<String> STORE_ID_KEY =
            Metadata.Key.of("xalog-store-id", Metadata.ASCII_STRING_MARSHALLER);
    private static final long MAX_BUFFERED_BYTES = 4 << 20;
    /** The memory of a message beyond its encoded size. */
    private static final long MESSAGE_OVERHEAD_BYTES = 256;

    private final Http2Channel channel;
    private final ClientCall<SubscribeRequest, SubscribeResponse> call;
    /** Each is a SubscribeResponse, or the Error that ends the call. */
    private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    /** Of the responses in events. A further message is requested exactly while it is below the limit. */
    private final AtomicLong bufferedBytes = new AtomicLong();
    private ByteString fragments = ByteString.EMPTY;

    /** Any store is accepted if storeId is null. */
    public Subscription(Http2Channel channel, String storeId, SubscribeRequest request) {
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
        boolean hasCapacity = bufferedBytes.addAndGet(measureBytes(response)) < MAX_BUFFERED_BYTES;
        events.add(response);
        if (hasCapacity) {
            call.request(1);
        }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
        events.add(Failures.decodeFailure(status.asException(trailers)));
    }

    /** Waits for one response, and merges those that have arrived after it. The timeout applies to each fragment. */
    public SubscribeResponse readResponse(Duration timeout) throws InterruptedException {
        SubscribeResponse.Builder merged = SubscribeResponse.newBuilder();
        boolean hasResponse = false;
        long byteCount = 0;
        while (!hasResponse || byteCount < MAX_BUFFERED_BYTES && events.peek() instanceof SubscribeResponse) {
            SubscribeResponse message = readMessage(timeout);
            byteCount += measureBytes(message);
            if (!message.getCommitsFragment().isEmpty()) {
                fragments = fragments.concat(message.getCommitsFragment());
                continue;
            }
            if (message.getMemberAddressesCount() > 0) {
                merged.clearMemberAddresses();
            }
            try {
                merged.mergeFrom(fragments).mergeFrom(message);
            } catch (InvalidProtocolBufferException failure) {
                throw Failures.createUnavailable("the fragments of a response are malformed", true, failure);
            }
            fragments = ByteString.EMPTY;
            hasResponse = true;
        }
        return merged.build();
    }

    private SubscribeResponse readMessage(Duration timeout) throws InterruptedException {
        Object event = events.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
        if (event == null) {
            throw Failures.createUnavailable("no response arrived within " + timeout, true, null);
        }
        if (event instanceof Error error) {
            throw Failures.createException(error, true, null);
        }
        SubscribeResponse response = (SubscribeResponse) event;
        long previousBytes = bufferedBytes.getAndAdd(-measureBytes(response));
        if (previousBytes >= MAX_BUFFERED_BYTES && previousBytes - measureBytes(response) < MAX_BUFFERED_BYTES) {
            call.request(1);
        }
        return response;
    }

    /** Whether part of the next response has arrived. */
    public boolean hasFragments() {
        return !fragments.isEmpty();
    }

    private static long measureBytes(SubscribeResponse response) {
        return response.getSerializedSize() + MESSAGE_OVERHEAD_BYTES;
    }

    public void close() {
        channel.close();
    }
}
