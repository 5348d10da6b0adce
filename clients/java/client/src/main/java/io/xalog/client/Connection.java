package io.xalog.client;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.xalog.v1.Completion;
import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;

/** Sends requests to one store, and opens a new stream when the last one has failed or its node is deposed. */
final class Connection {
    private static final long RECONNECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final String TIMEOUT_REASON = "no response within the request timeout";

    private final String endpoint;
    private final MemberSet members;
    private final StreamOpener opener;
    /** The latest stream whose handshake succeeded. */
    private volatile MultiplexStream currentStream;
    /** Shared by the threads that need a new stream. */
    private CompletableFuture<MultiplexStream> attempt = CompletableFuture.completedFuture(null);
    private long nextAttemptNanos = System.nanoTime();

    Connection(String endpoint, Function<String, ManagedChannel> channelFactory, ByteString pinnedStoreId) {
        this.endpoint = endpoint;
        members = new MemberSet(endpoint);
        opener = new StreamOpener(members, channelFactory, pinnedStoreId);
    }

    /** Empty if the ID is not pinned and no request has been sent. */
    ByteString getKnownStoreId() {
        return opener.getStoreId();
    }

    StreamOpener getOpener() {
        return opener;
    }

    /** Resends the request only after NOT_LEADER, which means that it had no effect. Never returns an error. */
    MultiplexResponse call(MultiplexRequest.Builder request, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        do {
            MultiplexStream stream = waitForStream(request, timeout, deadlineNanos);
            MultiplexResponse response = waitForResponse(request, stream, stream.sendRequest(request), deadlineNanos);
            if (!response.hasError()) {
                return response;
            }
        } while (System.nanoTime() - deadlineNanos < 0);
        throw createUnavailable("no leader accepted the request within the request timeout", false, null);
    }

    /**
     * Like {@link #call}, but only the returned supplier blocks, and the timeout starts with it. Without an open
     * stream, the supplier also sends the request.
     */
    Supplier<MultiplexResponse> startCall(MultiplexRequest.Builder request, Duration timeout) {
        MultiplexStream stream = findOpenStream();
        if (stream == null) {
            return () -> call(request, timeout);
        }
        CompletableFuture<MultiplexResponse> future = stream.sendRequest(request);
        return () -> {
            MultiplexResponse response =
                    waitForResponse(request, stream, future, System.nanoTime() + timeout.toNanos());
            return response.hasError() ? call(request, timeout) : response;
        };
    }

    private MultiplexStream findOpenStream() {
        MultiplexStream stream = currentStream;
        return stream != null && stream.acceptsRequests() ? stream : null;
    }

    private MultiplexStream waitForStream(MultiplexRequest.Builder request, Duration timeout, long deadlineNanos) {
        MultiplexStream stream = findOpenStream();
        try {
            return stream != null ? stream : waitForFuture(request, joinAttempt(timeout), deadlineNanos);
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof XalogException failure
                    ? convertError(failure.getError(), false, failure.getCause())
                    : createUnavailable(exception.getMessage(), false, exception.getCause());
        } catch (TimeoutException exception) {
            throw createUnavailable(TIMEOUT_REASON, false, exception);
        } catch (InterruptedException exception) {
            throw convertInterruption(exception, false);
        }
    }

    private synchronized CompletableFuture<MultiplexStream> joinAttempt(Duration timeout) {
        if (isClosed()) {
            throw createUnavailable("the client is closed", false, null);
        }
        if (attempt.isDone() && findOpenStream() == null) {
            CompletableFuture<MultiplexStream> result = new CompletableFuture<>();
            Thread thread = new Thread(() -> runStream(timeout, result), "xalog-connection");
            thread.setDaemon(true);
            thread.setUncaughtExceptionHandler((failedThread, failure) -> result.completeExceptionally(failure));
            thread.start();
            attempt = result;
        }
        return attempt;
    }

    /** Has its own thread, so that one caller's timeout or interruption fails no other. */
    private void runStream(Duration timeout, CompletableFuture<MultiplexStream> result) {
        try {
            TimeUnit.NANOSECONDS.sleep(nextAttemptNanos - System.nanoTime());
            nextAttemptNanos = System.nanoTime() + RECONNECT_INTERVAL_NANOS;
            MultiplexStream stream = opener.openStream(timeout);
            FailureDetector detector = new FailureDetector(stream, members, opener);
            currentStream = stream;
            result.complete(stream);
            if (members.isGroup()) {
                detector.monitorStream();
            }
        } catch (XalogException | InterruptedException exception) {
            result.completeExceptionally(exception);
        }
    }

    /** Returns no error but NOT_LEADER. */
    private MultiplexResponse waitForResponse(MultiplexRequest.Builder request,
            MultiplexStream stream, CompletableFuture<MultiplexResponse> future, long deadlineNanos) {
        long initialResponseCount = stream.getResponseCount();
        try {
            MultiplexResponse response = waitForFuture(request, future, deadlineNanos);
            if (response.hasError() && !members.recordLeaderHint(response.getError())) {
                throw convertError(response.getError(), true, null);
            }
            return response;
        } catch (ExecutionException exception) {
            throw createUnavailable(XalogException.describeFailure(exception), true, exception.getCause());
        } catch (TimeoutException exception) {
            // A stream that stayed silent may be a TCP connection whose peer is gone.
            if (stream.getResponseCount() == initialResponseCount) {
                stream.close(Status.DEADLINE_EXCEEDED.withDescription(TIMEOUT_REASON));
            }
            throw createUnavailable(TIMEOUT_REASON, true, exception);
        } catch (InterruptedException exception) {
            throw convertInterruption(exception, true);
        }
    }

    /**
     * An interruption ends only the wait for an application's operations. Ending that for a vote or a decision would
     * report a healthy node as failed and its outcome as unknown, so those only keep the interrupt status.
     */
    private static <T> T waitForFuture(
            MultiplexRequest.Builder request, CompletableFuture<T> future, long deadlineNanos)
            throws ExecutionException, TimeoutException, InterruptedException {
        boolean wasInterrupted = false;
        try {
            while (true) {
                try {
                    return future.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                } catch (InterruptedException interruption) {
                    if (request.hasRead() || request.hasExecute()
                            && request.getExecute().getCompletion() == Completion.COMPLETION_UNSPECIFIED) {
                        throw interruption;
                    }
                    wasInterrupted = true;
                }
            }
        } finally {
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    boolean isClosed() {
        return opener.isClosed();
    }

    void close() {
        opener.close();
    }

    private XalogException convertError(Error error, boolean wasSent, Throwable cause) {
        Error located = error.toBuilder().setMessage("node " + endpoint + ": " + error.getMessage()).build();
        return error.getCode() == ErrorCode.ERROR_CODE_CONDITION_FAILED ? new ConditionFailedException(located)
                : new XalogException(located, wasSent, cause);
    }

    private XalogException convertInterruption(InterruptedException exception, boolean wasSent) {
        Thread.currentThread().interrupt();
        return createUnavailable("the thread was interrupted", wasSent, exception);
    }

    private XalogException createUnavailable(String reason, boolean wasSent, Throwable cause) {
        return XalogException.createUnavailable("node " + endpoint + ": " + reason, wasSent, cause);
    }
}
