package io.xalog.client.internal.transport;

import io.grpc.Status;
import io.xalog.client.XalogException;
import io.xalog.client.internal.Failures;
import io.xalog.client.internal.Futures;
import io.xalog.v1.Completion;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import io.xalog.v1.Operation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One request to a store. It is sent as soon as a stream is open, and resent only after NOT_LEADER, which means that
 * it had no effect. Its timeout starts when the caller begins to wait.
 */
public final class StoreCall {
    private static final String TIMEOUT_REASON = "no response within the request timeout";

    private final StoreConnection connection;
    private final MultiplexRequest.Builder request;
    private final Duration timeout;
    /**
     * An interruption ends only the wait for an application's operations. Ending that for a vote or a decision would
     * report a healthy node as failed and its outcome as unknown, so those only keep the interrupt status.
     */
    private volatile boolean isInterruptible;
    /** Once it is done, the request is not sent again. */
    private final CompletableFuture<MultiplexResponse> result = new CompletableFuture<>();
    /** Null while no node can have acted on the request. */
    private MultiplexStream stream;
    private volatile long sendNanos;

    private StoreCall(StoreConnection connection, MultiplexRequest.Builder request, Duration timeout) {
        this.connection = connection;
        this.request = request;
        this.timeout = timeout;
        isInterruptible = request.hasRead()
                || request.hasExecute() && request.getExecute().getCompletion() == Completion.COMPLETION_UNSPECIFIED;
    }

    /** Never blocks. The call owns request from now on. */
    static StoreCall startCall(StoreConnection connection, MultiplexRequest.Builder request, Duration timeout) {
        return startCall(connection, request, timeout, null);
    }

    /** Unless firstStream is null, the request is resent on another stream only after a response on that one. */
    static StoreCall startCall(
            StoreConnection connection, MultiplexRequest.Builder request, Duration timeout,
                    MultiplexStream firstStream) {
        StoreCall call = new StoreCall(connection, request, timeout);
        if (firstStream == null) {
            call.sendToLeader();
        } else if (firstStream.isClosed()) {
            call.tryFail("the stream closed before the request was sent", null);
        } else {
            call.sendOnStream(firstStream);
        }
        return call;
    }

    /** For operations that a commit sends. Must precede the wait. */
    public void ignoreInterruption() {
        isInterruptible = false;
    }

    private void sendToLeader() {
        MultiplexStream openStream = connection.findOpenStream();
        if (openStream != null) {
            sendOnStream(openStream);
        } else if (!result.isDone()) {
            connection.joinAttempt(timeout).thenAccept(this::sendOnStream).exceptionally(failure -> {
                result.completeExceptionally(failure);
                return null;
            });
        }
    }

    private void sendOnStream(MultiplexStream openStream) {
        synchronized (this) {
            if (result.isDone()) {
                return;
            }
            stream = openStream;
        }
        sendNanos = System.nanoTime();
        try {
            ProtocolVersions.checkOperations(listOperations(), openStream.getProtocolVersion());
            openStream.sendRequest(request).whenComplete(this::receiveResult);
        } catch (XalogException refusal) {
            clearStream();
            result.completeExceptionally(refusal);
        }
    }

    private List<Operation> listOperations() {
        return request.hasRead() ? request.getRead().getOperationsList() : request.getExecute().getOperationsList();
    }

    private void receiveResult(MultiplexResponse response, Throwable failure) {
        if (failure != null) {
            result.completeExceptionally(failure);
        } else if (response.hasError() && connection.recordLeaderHint(response.getError())) {
            clearStream();
            sendToLeader();
        } else {
            if (response.hasExecute() || response.hasPrepare()) {
                connection.recordLatency(System.nanoTime() - sendNanos);
            }
            result.complete(response);
        }
    }

    private synchronized void clearStream() {
        stream = null;
    }

    /** The stream that carried the request. Null while no node can have acted on it. */
    public synchronized MultiplexStream findStream() {
        return stream;
    }

    /** Does not wait. */
    public boolean hasFailedCondition() {
        return result.isDone() && !result.isCompletedExceptionally()
                && result.join().getError().getCode() == ErrorCode.ERROR_CODE_CONDITION_FAILED;
    }

    /** Waits for the response, and throws its error. */
    public MultiplexResponse getResponse() {
        if (!result.isDone()) {
            waitForSignal(result, System.nanoTime(), connection.getResponseCount());
        }
        MultiplexResponse response;
        try {
            response = result.join();
        } catch (CompletionException exception) {
            throw connection.convertFailure(exception.getCause(), findStream() != null);
        }
        if (response.hasError()) {
            throw connection.convertRefusal(response.getError(), listOperations());
        }
        return response;
    }

    /** The future never fails: without a response, it has the default instance. */
    public CompletableFuture<MultiplexResponse> getResponseAsync() {
        long initialResponseCount = connection.getResponseCount();
        return result.copy().orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS).exceptionally(failure -> {
            expireCall(initialResponseCount);
            return MultiplexResponse.getDefaultInstance();
        });
    }

    /**
     * Returns the results of {@link #getResponseAsync}, for calls on one connection. The timeout runs on this thread,
     * because an OutOfMemoryError can lose a timer's task.
     */
    static List<MultiplexResponse> waitForResponses(List<StoreCall> calls, long initialResponseCount) {
        long startNanos = System.nanoTime();
        calls.forEach(call -> call.waitForSignal(call.result, startNanos, initialResponseCount));
        return calls.stream()
                .map(call -> call.result.exceptionally(failure -> MultiplexResponse.getDefaultInstance()).join())
                .toList();
    }

    /**
     * Wakes the thread once: when every call has succeeded, or at the first failure. Returns the index of the call
     * that failed, or -1.
     */
    public static int waitForFirstFailure(List<StoreCall> calls) {
        CompletableFuture<Integer> failedIndex = new CompletableFuture<>();
        AtomicInteger remainingCount = new AtomicInteger(calls.size());
        long[] initialResponseCounts = new long[calls.size()];
        for (int index = 0; index < calls.size(); index++) {
            int callIndex = index;
            initialResponseCounts[index] = calls.get(index).connection.getResponseCount();
            calls.get(index).result.whenComplete((response, failure) -> {
                if (failure != null || response.hasError()) {
                    failedIndex.complete(callIndex);
                } else if (remainingCount.decrementAndGet() == 0) {
                    failedIndex.complete(-1);
                }
            });
        }
        long startNanos = System.nanoTime();
        for (int index = 0; index < calls.size() && !failedIndex.isDone(); index++) {
            calls.get(index).waitForSignal(failedIndex, startNanos, initialResponseCounts[index]);
        }
        return calls.isEmpty() ? -1 : Futures.joinFuture(failedIndex);
    }

    /** Fails the call unless it has its response. A request that waits for a stream is then never sent. */
    public void abandonCall() {
        tryFail("the request was abandoned after another failure of its transaction", null);
    }

    private boolean tryFail(String reason, Throwable cause) {
        return !result.isDone() && result.completeExceptionally(Failures.createUnavailable(reason, true, cause));
    }

    private void expireCall(long initialResponseCount) {
        if (!tryFail(TIMEOUT_REASON, new TimeoutException())) {
            return;
        }
        // A stream that stayed silent may be a TCP connection whose peer is gone.
        MultiplexStream silentStream = findStream();
        if (silentStream != null && connection.getResponseCount() == initialResponseCount) {
            silentStream.close(Status.DEADLINE_EXCEEDED.withDescription(TIMEOUT_REASON));
        }
    }

    /** Returns when signal or this call is done. */
    private void waitForSignal(CompletableFuture<?> signal, long startNanos, long initialResponseCount) {
        boolean wasInterrupted = false;
        while (true) {
            try {
                if (!Futures.waitUntilDone(signal, startNanos + timeout.toNanos() - System.nanoTime())) {
                    expireCall(initialResponseCount);
                }
            } catch (InterruptedException interruption) {
                wasInterrupted = true;
                if (!isInterruptible) {
                    continue;
                }
                tryFail("the thread was interrupted", interruption);
            }
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
            return;
        }
    }
}
