package io.xalog.client;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.GetStoreInfoRequest;
import io.xalog.v1.HistoryPoint;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Sends requests to one node, and opens a new stream when the last one has failed.
 *
 * <p>Every stream starts with a handshake that presents the pinned store ID and the newest history point seen.
 * No request follows before the node accepts it, so a replaced or restored disk never answers one.
 */
final class Connection {
    private static final long RECONNECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private record Attempt(MultiplexStream stream, CompletableFuture<MultiplexResponse> handshake, long startNanos) {
        boolean isAccepted() {
            return handshake.isDone() && !handshake.isCompletedExceptionally() && !handshake.join().hasError();
        }

        /** The newest point that this stream has seen, or null if its handshake has not succeeded. */
        HistoryPoint getHistoryPoint() {
            if (!isAccepted()) {
                return null;
            }
            HistoryPoint point = handshake.join().getGetStoreInfo().getPoint();
            long position = Math.max(point.getSyncedPosition(), stream.getSyncedPosition());
            return point.toBuilder().setSyncedPosition(position).build();
        }
    }

    /** A request that has been sent. */
    private final class PendingCall {
        private final MultiplexStream stream;
        private final CompletableFuture<MultiplexResponse> future;

        private PendingCall(MultiplexStream stream, MultiplexRequest.Builder request) {
            this.stream = stream;
            future = stream.sendRequest(request);
        }

        /** Never returns an error response. */
        MultiplexResponse getResponse(long deadlineNanos) {
            MultiplexResponse response = waitForResponse(stream, future, deadlineNanos, true);
            if (response.hasError()) {
                throw convertError(response.getError(), true);
            }
            return response;
        }
    }

    private final String endpoint;
    private final Supplier<ManagedChannel> channelFactory;
    private final ByteString pinnedStoreId;
    private volatile Attempt attempt;
    /** Set by the first successful handshake. */
    private volatile ByteString storeId;
    private HistoryPoint knownPoint;
    private boolean isClosed;

    Connection(String endpoint, Supplier<ManagedChannel> channelFactory, ByteString pinnedStoreId) {
        this.endpoint = endpoint;
        this.channelFactory = channelFactory;
        this.pinnedStoreId = pinnedStoreId;
        storeId = pinnedStoreId;
    }

    /** Empty if the ID is not pinned and no request has been sent. */
    ByteString getKnownStoreId() {
        return storeId;
    }

    /** Makes one attempt. Never returns an error response. */
    MultiplexResponse call(MultiplexRequest.Builder request, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        Attempt current = attempt;
        if (current == null || current.stream().isClosed()) {
            current = reconnect(current);
        }
        MultiplexStream stream = current.stream();
        MultiplexResponse handshake = waitForResponse(stream, current.handshake(), deadlineNanos, false);
        if (handshake.hasError()) {
            stream.close(Status.CANCELLED);
            throw convertError(handshake.getError(), false);
        }
        if (storeId.isEmpty()) {
            storeId = handshake.getGetStoreInfo().getPoint().getStoreId();
        }
        return new PendingCall(stream, request).getResponse(deadlineNanos);
    }

    /**
     * Like {@link #call}, but only the returned supplier blocks, and the timeout starts with it. Without an open
     * stream, the supplier also sends the request.
     */
    Supplier<MultiplexResponse> startCall(MultiplexRequest.Builder request, Duration timeout) {
        Attempt current = attempt;
        if (current == null || current.stream().isClosed() || !current.isAccepted() || storeId.isEmpty()) {
            return () -> call(request, timeout);
        }
        PendingCall pendingCall = new PendingCall(current.stream(), request);
        return () -> pendingCall.getResponse(System.nanoTime() + timeout.toNanos());
    }

    /** Threads that saw the same failed attempt share the next one. */
    private Attempt reconnect(Attempt failedAttempt) {
        if (failedAttempt != null) {
            long delayNanos = failedAttempt.startNanos() + RECONNECT_INTERVAL_NANOS - System.nanoTime();
            try {
                TimeUnit.NANOSECONDS.sleep(delayNanos);
            } catch (InterruptedException exception) {
                throw convertInterruption(exception, false);
            }
        }
        synchronized (this) {
            if (isClosed) {
                throw createUnavailable("the client is closed", false, null);
            }
            if (attempt == failedAttempt) {
                HistoryPoint newestPoint = failedAttempt == null ? null : failedAttempt.getHistoryPoint();
                knownPoint = newestPoint == null ? knownPoint : newestPoint;
                GetStoreInfoRequest.Builder request =
                        GetStoreInfoRequest.newBuilder().setExpectedStoreId(pinnedStoreId);
                if (knownPoint != null) {
                    request.setKnownPoint(knownPoint);
                }
                MultiplexStream stream = new MultiplexStream(channelFactory.get());
                CompletableFuture<MultiplexResponse> handshake =
                        stream.sendRequest(MultiplexRequest.newBuilder().setGetStoreInfo(request));
                attempt = new Attempt(stream, handshake, System.nanoTime());
            }
            return attempt;
        }
    }

    private MultiplexResponse waitForResponse(
            MultiplexStream stream, CompletableFuture<MultiplexResponse> future, long deadlineNanos, boolean wasSent) {
        long initialResponseCount = stream.getResponseCount();
        try {
            return future.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException exception) {
            Status status = Status.fromThrowable(exception);
            String reason = status.getDescription() == null ? status.getCode().name() : status.getDescription();
            String detail = status.getCause() == null ? "" : ": " + status.getCause().getMessage();
            throw createUnavailable(reason + detail, wasSent, exception.getCause());
        } catch (TimeoutException exception) {
            String reason = "no response within the request timeout";
            // A stream that stayed silent may be a TCP connection whose peer is gone.
            if (stream.getResponseCount() == initialResponseCount) {
                stream.close(Status.DEADLINE_EXCEEDED.withDescription(reason));
            }
            throw createUnavailable(reason, wasSent, exception);
        } catch (InterruptedException exception) {
            throw convertInterruption(exception, wasSent);
        }
    }

    synchronized boolean isClosed() {
        return isClosed;
    }

    synchronized void close() {
        isClosed = true;
        if (attempt != null) {
            attempt.stream().close(Status.CANCELLED.withDescription("the client is closed"));
        }
    }

    private XalogException convertError(Error error, boolean wasSent) {
        Error located = error.toBuilder().setMessage("node " + endpoint + ": " + error.getMessage()).build();
        return error.getCode() == ErrorCode.ERROR_CODE_CONDITION_FAILED ? new ConditionFailedException(located)
                : new XalogException(located, wasSent, null);
    }

    private XalogException convertInterruption(InterruptedException exception, boolean wasSent) {
        Thread.currentThread().interrupt();
        return createUnavailable("the thread was interrupted", wasSent, exception);
    }

    private XalogException createUnavailable(String reason, boolean wasSent, Throwable cause) {
        return XalogException.createUnavailable("node " + endpoint + ": " + reason, wasSent, cause);
    }
}
