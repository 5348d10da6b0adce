package io.xalog.client.internal.transport;

import com.google.protobuf.ByteString;
import io.xalog.client.InternalAccess;
import io.xalog.client.XalogException;
import io.xalog.client.internal.DaemonThreads;
import io.xalog.client.internal.Failures;
import io.xalog.client.internal.Store;
import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.Operation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/** The stream to one store, which it replaces when the last one has failed or its node is deposed. */
public class StoreConnection {
    private static final long RECONNECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    /** The interval between the attempts to replace a lost stream without a caller doubles within these bounds. */
    private static final int MIN_BACKGROUND_INTERVAL_SECONDS = 1;
    private static final int MAX_BACKGROUND_INTERVAL_SECONDS = 8;
    /** A caller that arrives during such an attempt waits for its end. */
    private static final Duration BACKGROUND_TIMEOUT = Duration.ofSeconds(2);

    private final String endpoint;
    private final MemberSet members;
    private final ChannelFactory channelFactory;
    private final StreamOpener opener;
    private final PendingDecisions pendingDecisions = new PendingDecisions();
    private final StoreLatency latency = new StoreLatency();
    /** The latest stream whose handshake succeeded. */
    private volatile MultiplexStream currentStream;
    /** The responses of the streams before currentStream. */
    private volatile long earlierResponseCount;
    /** Shared by the calls that need a new stream. */
    private CompletableFuture<MultiplexStream> attempt = CompletableFuture.completedFuture(null);
    /** Null before the first attempt. */
    private Thread attemptThread;
    private boolean isBackgroundAttempt;
    private long nextAttemptNanos = System.nanoTime();

    public StoreConnection(String endpoint, ChannelFactory channelFactory, ByteString pinnedStoreId) {
        this.endpoint = endpoint;
        this.channelFactory = channelFactory;
        members = new MemberSet(endpoint);
        opener = new StreamOpener(members, channelFactory, pinnedStoreId);
    }

    /** Empty if the ID is not pinned and no request has been sent. */
    public ByteString getKnownStoreId() {
        return opener.getStoreId();
    }

    public String getEndpoint() {
        return endpoint;
    }

    public StreamOpener getOpener() {
        return opener;
    }

    void recordLatency(long latencyNanos) {
        latency.recordLatency(latencyNanos);
    }

    /** Long.MAX_VALUE while the store is silent or has no stream, because no response then raises the average. */
    long estimateLatencyNanos() {
        MultiplexStream stream = findOpenStream();
        return stream == null || stream.isSilent() ? Long.MAX_VALUE : latency.getAverageNanos();
    }

    PendingDecisions getPendingDecisions() {
        return pendingDecisions;
    }

    /** Returns null if the next request needs {@link #joinAttempt}. */
    public MultiplexStream findOpenStream() {
        MultiplexStream stream = currentStream;
        return stream != null && stream.acceptsRequests() ? stream : null;
    }

    /** It may be closed. Returns null before the first handshake. */
    public MultiplexStream findLatestStream() {
        return currentStream;
    }

    /** Changes with each response, and with each new stream. */
    long getResponseCount() {
        MultiplexStream stream = currentStream;
        return stream == null ? 0 : earlierResponseCount + stream.getResponseCount();
    }

    /** Returns whether error is NOT_LEADER. */
    boolean recordLeaderHint(Error error) {
        return members.recordLeaderHint(error);
    }

    synchronized CompletableFuture<MultiplexStream> joinAttempt(Duration timeout) {
        if (isClosed()) {
            return CompletableFuture.failedFuture(
                    Failures.createUnavailable("the client is closed", false, null));
        }
        startAttemptIfNeeded(timeout, false);
        // Such an attempt may be about to time out, which is no failure of the caller's.
        return isBackgroundAttempt && !attempt.isDone() ? attempt.exceptionallyCompose(failure -> joinAttempt(timeout))
                : attempt;
    }

    private synchronized void startAttemptIfNeeded(Duration timeout, boolean isBackground) {
        // While the heap is full, the thread may have failed even to report its failure.
        if ((attempt.isDone() || !attemptThread.isAlive()) && findOpenStream() == null) {
            CompletableFuture<MultiplexStream> result = new CompletableFuture<>();
            Thread thread = DaemonThreads.createThread("xalog-connection", () -> openStream(timeout, result));
            thread.setUncaughtExceptionHandler((failedThread, failure) -> result.completeExceptionally(failure));
            thread.start();
            attempt = result;
            attemptThread = thread;
            isBackgroundAttempt = isBackground;
        }
    }

    /** Only a stream tells an idle client of new members. The attempts end once lostStream has a successor. */
    private void scheduleReconnection(MultiplexStream lostStream, int intervalSeconds) {
        if (isClosed()) {
            return;
        }
        try {
            channelFactory.getEventLoops().schedule(() -> {
                if (currentStream == lostStream && !isClosed()) {
                    scheduleReconnection(lostStream, Math.min(2 * intervalSeconds, MAX_BACKGROUND_INTERVAL_SECONDS));
                    startAttemptIfNeeded(BACKGROUND_TIMEOUT, true);
                }
            }, intervalSeconds, TimeUnit.SECONDS);
        } catch (RejectedExecutionException expected) {
            // The network threads have ended with the last client.
        }
    }

    /** Has its own thread, so that one caller's timeout or interruption fails no other. */
    private void openStream(Duration timeout, CompletableFuture<MultiplexStream> result) {
        try {
            if (currentStream != null) {
                currentStream.closeIfEventLoopIsLost();
            }
            TimeUnit.NANOSECONDS.sleep(nextAttemptNanos - System.nanoTime());
            nextAttemptNanos = System.nanoTime() + RECONNECT_INTERVAL_NANOS;
            MultiplexStream stream = opener.openStream(timeout);
            Runnable reconnect = () -> scheduleReconnection(stream, MIN_BACKGROUND_INTERVAL_SECONDS);
            new FailureDetector(stream, members, opener, reconnect, channelFactory.getEventLoops()).scheduleCheck();
            earlierResponseCount = getResponseCount();
            // A transaction must not meet the locks of one that this client has already reported as finished.
            synchronized (pendingDecisions) {
                pendingDecisions.listDecisions().forEach(decision -> stream.sendRequest(decision.toBuilder()));
                currentStream = stream;
            }
            result.complete(stream);
            new FollowerSelector(stream, members, channelFactory, opener.getStoreId()).checkStream();
        } catch (XalogException | InterruptedException exception) {
            result.completeExceptionally(exception);
        }
    }

    boolean isGroup() {
        return members.isGroup();
    }

    public boolean isClosed() {
        return opener.isClosed();
    }

    public void close() {
        opener.close();
    }

    /** Creates the exception on the caller's thread, so that it has the caller's stack trace. */
    public XalogException convertFailure(Throwable failure, boolean wasSent) {
        XalogException source = failure instanceof XalogException exception ? exception
                : Failures.createUnavailable(Failures.describeFailure(failure), wasSent, failure);
        return Failures.createException(addEndpoint(source.getError()), wasSent, source.getCause());
    }

    /** For the node's error in the response to a request with those operations. */
    XalogException convertRefusal(Error error, List<Operation> operations) {
        if (error.getCode() != ErrorCode.ERROR_CODE_CONDITION_FAILED) {
            return Failures.createException(addEndpoint(error), true, null);
        }
        return InternalAccess.createFailedCondition(
                addEndpoint(error), Store.formatStoreId(getKnownStoreId()), operations.get(error.getOperationIndex()));
    }

    private Error addEndpoint(Error error) {
        String addresses = String.join("+", members.getConfiguredAddresses());
        return error.toBuilder().setMessage("node " + addresses + ": " + error.getMessage()).build();
    }
}
