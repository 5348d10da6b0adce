package io.xalog.client.internal.transport;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.xalog.client.internal.Failures;
import io.xalog.client.internal.LogicalClock;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.GetStoreInfoRequest;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import io.xalog.v1.ResourceManagerGrpc;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * One Multiplex call on a channel of its own, shared by all threads. It is never reopened.
 */
public class MultiplexStream extends ClientCall.Listener<MultiplexResponse> {
    private static final int MAX_REQUEST_SIZE = 72 << 20;
    /** The node's limit for a request with defers_response. */
    private static final long MAX_DEFERRAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Http2Channel channel;
    private final GrpcCall<MultiplexRequest, MultiplexResponse> call;
    private final long openTime = LogicalClock.advanceTime();
    private final AtomicLong nextRequestId = new AtomicLong();
    private final ConcurrentHashMap<Long, CompletableFuture<MultiplexResponse>> pendingRequests =
            new ConcurrentHashMap<>();
    /** The pending requests with defers_response, and the time since which there have been any. */
    private final AtomicInteger deferredCount = new AtomicInteger();
    private volatile long deferralStartNanos;
    private Consumer<List<String>> memberListener = addresses -> { };
    /** Null until the members change. */
    private List<String> updatedAddresses;
    private volatile Status closeStatus;
    /** To the follower that confirms provisional responses. Null while there is none. */
    private volatile TokenStream tokenStream;
    /** The node's. 0 before the handshake. */
    private volatile int protocolVersion;
    /** The value of responseCount at which the failure detector last found the stream silent. */
    private volatile long silentResponseCount = -1;
    // Written only by the listener methods, which run on one event loop.
    private volatile long syncedPosition;
    private long messageCount;
    private volatile long responseCount;
    private volatile long lastResponseTime;
    private volatile boolean isDeposed;
    private volatile boolean mayHaveOldVotes = true;
    private volatile Metadata closeTrailers;

    public MultiplexStream(Http2Channel channel) {
        this.channel = channel;
        call = channel.newCall(ResourceManagerGrpc.getMultiplexMethod(), CallOptions.DEFAULT);
        call.start(this, new Metadata());
        call.request(Integer.MAX_VALUE);
    }

    /** The future fails with a StatusException if the stream closes first. */
    public CompletableFuture<MultiplexResponse> sendRequest(MultiplexRequest.Builder builder) {
        MultiplexRequest request = builder.setRequestId(nextRequestId.incrementAndGet()).build();
        // The node ends a stream that carries an oversized message, which would fail the other requests.
        if (request.getSerializedSize() > MAX_REQUEST_SIZE) {
            throw Failures.createInvalidArgument(
                    "request size " + request.getSerializedSize() + " exceeds the limit of " + MAX_REQUEST_SIZE);
        }
        CompletableFuture<MultiplexResponse> response = new CompletableFuture<>();
        pendingRequests.put(request.getRequestId(), response);
        if (request.getCommit().getDefersResponse() || request.getReleaseOutcomes().getDefersResponse()) {
            if (deferredCount.getAndIncrement() == 0) {
                deferralStartNanos = System.nanoTime();
            }
            response.whenComplete((message, failure) -> deferredCount.decrementAndGet());
        }
        // close() sets closeStatus before it visits pendingRequests, so one of the two fails this request.
        if (isClosed()) {
            failPendingRequests();
        } else {
            call.sendMessage(request);
        }
        return response;
    }

    /** The node answers this without waiting for a lock or a sync, and sends its deferred responses too. */
    CompletableFuture<MultiplexResponse> sendProbe() {
        return sendRequest(MultiplexRequest.newBuilder().setGetStoreInfo(GetStoreInfoRequest.getDefaultInstance()));
    }

    /** For a caller that begins to wait for requests with defers_response. */
    public void requestDeferredResponses() {
        if (deferredCount.get() > 0) {
            sendProbe();
        }
    }

    TokenStream findTokenStream() {
        return tokenStream;
    }

    /** Closes the previous one. With null, the node stops sending provisional responses. */
    void setTokenStream(TokenStream newStream) {
        closeTokenStream();
        tokenStream = newStream;
        // close() sets closeStatus before it reads tokenStream, so one of the two closes it.
        if (isClosed()) {
            closeTokenStream();
        }
        sendRequest(MultiplexRequest.newBuilder()
                .setGetStoreInfo(GetStoreInfoRequest.newBuilder().setSendsProvisionalResponses(newStream != null)));
    }

    private void closeTokenStream() {
        TokenStream stream = tokenStream;
        if (stream != null) {
            stream.close();
        }
    }

    /** Excludes the pending requests whose responses the node may still be deferring. */
    boolean hasDueRequests() {
        boolean isDeferralOver = System.nanoTime() - deferralStartNanos > MAX_DEFERRAL_NANOS;
        return pendingRequests.size() > (isDeferralOver ? 0 : deferredCount.get());
    }

    boolean isClosed() {
        return closeStatus != null;
    }

    /** After NOT_LEADER, the stream stays open only for the responses that are still due. */
    public boolean acceptsRequests() {
        return !isClosed() && !isDeposed && !channel.hasLostEventLoop();
    }

    /** Nothing else fails the pending requests of such a stream before their timeouts. */
    void closeIfEventLoopIsLost() {
        if (channel.hasLostEventLoop()) {
            close(Status.UNAVAILABLE.withDescription("the network thread has ended"));
        }
    }

    public boolean hasPendingRequests() {
        return !pendingRequests.isEmpty();
    }

    public int getProtocolVersion() {
        return protocolVersion;
    }

    public void setProtocolVersion(int version) {
        protocolVersion = version;
    }

    /** False only while the node would report such a vote by itself. */
    boolean mayHaveOldVotes() {
        return mayHaveOldVotes;
    }

    long getSyncedPosition() {
        return syncedPosition;
    }

    long getResponseCount() {
        return responseCount;
    }

    /** By the {@link LogicalClock}, as is {@link #getLastResponseTime}. */
    public long getOpenTime() {
        return openTime;
    }

    public long getLastResponseTime() {
        return lastResponseTime;
    }

    /** Lasts until the next response after checkedResponseCount. */
    void markSilent(long checkedResponseCount) {
        silentResponseCount = checkedResponseCount;
    }

    boolean isSilent() {
        return silentResponseCount == responseCount;
    }

    /** Reports the members now, and whenever the node repeats the handshake's response because of watch_members. */
    synchronized void watchMembers(List<String> handshakeAddresses, Consumer<List<String>> listener) {
        memberListener = listener;
        listener.accept(updatedAddresses == null ? handshakeAddresses : updatedAddresses);
    }

    private synchronized void updateMembers(List<String> addresses) {
        updatedAddresses = addresses;
        memberListener.accept(addresses);
    }

    public void close(Status status) {
        synchronized (this) {
            if (isClosed()) {
                return;
            }
            closeStatus = status;
        }
        channel.close();
        failPendingRequests();
        closeTokenStream();
    }

    private void failPendingRequests() {
        for (Long requestId : pendingRequests.keySet()) {
            CompletableFuture<MultiplexResponse> response = pendingRequests.remove(requestId);
            if (response != null) {
                response.completeExceptionally(closeStatus.asException(closeTrailers));
            }
        }
    }

    @Override
    public void onMessage(MultiplexResponse message) {
        // The call delivers only as many messages as were requested.
        if (++messageCount % Integer.MAX_VALUE == 0) {
            call.request(Integer.MAX_VALUE);
        }
        // A partitioned leader also sends these, so they show neither progress nor a position.
        if (message.hasToken()) {
            TokenStream follower = tokenStream;
            if (follower != null) {
                follower.confirmToken(message.getToken(), () -> completeRequest(message));
            }
            return;
        }
        // The position advances before the caller sees the response that it covers.
        syncedPosition = Math.max(syncedPosition, message.getSyncedPosition());
        responseCount++;
        lastResponseTime = LogicalClock.getTime();
        if (message.getError().getCode() == ErrorCode.ERROR_CODE_NOT_LEADER) {
            isDeposed = true;
        }
        if (message.getGetStoreInfo().hasHasOldVotes()) {
            mayHaveOldVotes = message.getGetStoreInfo().getHasOldVotes();
        }
        if (!completeRequest(message) && message.hasGetStoreInfo()) {
            updateMembers(message.getGetStoreInfo().getMemberAddressesList());
        }
    }

    /** Returns false unless message is the first answer to a pending request. */
    private boolean completeRequest(MultiplexResponse message) {
        CompletableFuture<MultiplexResponse> response = pendingRequests.remove(message.getRequestId());
        if (response != null) {
            response.complete(message);
        }
        return response != null;
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
        closeTrailers = trailers;
        close(status.isOk() ? Status.UNAVAILABLE.withDescription("the node closed the stream") : status);
    }
}
