package io.xalog.client.internal.transport;

import io.grpc.Status;
import io.xalog.client.XalogException;
import io.xalog.client.internal.DaemonThreads;
import java.lang.System.Logger.Level;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Closes a stream to a group's leader once a later incarnation serves. A machine that loses power closes no
 * connection. A wrong suspicion closes none either, and costs only a search.
 */
public final class FailureDetector {
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    /** The stream counts as silent, and is probed, after this many checks without any response. */
    private static final int PROBE_CHECK_COUNT = 2;
    /** The search starts after this many. Checks are counted, so that a pause of this JVM is no evidence. */
    private static final int MAX_CHECK_COUNT = 4;
    /** A stream without requests is probed after this many, so that an idle JVM frees a dead one's keys in time. */
    private static final int IDLE_CHECK_COUNT = 30;
    private static final System.Logger LOGGER = System.getLogger(FailureDetector.class.getName());

    private final MultiplexStream stream;
    private final MemberSet members;
    private final StreamOpener opener;
    private final ScheduledExecutorService scheduler;
    private final Runnable closeListener;
    private final long incarnation;
    // Only the checks use the fields below, one at a time.
    private long checkedResponseCount;
    private int silentCheckCount;
    private int unansweredCheckCount;
    private CompletableFuture<?> probe = CompletableFuture.completedFuture(null);
    /** Null before the first search. */
    private Thread searchThread;

    /** stream must be the latest of opener. The first check that finds it closed runs closeListener. */
    FailureDetector(MultiplexStream stream, MemberSet members, StreamOpener opener, Runnable closeListener,
            ScheduledExecutorService scheduler) {
        this.stream = stream;
        this.members = members;
        this.opener = opener;
        this.closeListener = closeListener;
        this.scheduler = scheduler;
        incarnation = opener.getIncarnation();
    }

    /** The checks continue until the stream is closed. Those of all streams coincide, and so share a wake-up. */
    void scheduleCheck() {
        long delayNanos = CHECK_INTERVAL_NANOS - Math.floorMod(System.nanoTime(), CHECK_INTERVAL_NANOS);
        try {
            scheduler.schedule(this::checkStream, delayNanos, TimeUnit.NANOSECONDS);
        } catch (RejectedExecutionException expected) {
            // The network threads have ended with the last client, which has closed the stream.
        }
    }

    private void checkStream() {
        if (stream.isClosed()) {
            closeListener.run();
            return;
        }
        scheduleCheck();
        long responseCount = stream.getResponseCount();
        if (responseCount != checkedResponseCount) {
            checkedResponseCount = responseCount;
            silentCheckCount = 0;
            unansweredCheckCount = 0;
        }
        silentCheckCount++;
        if (stream.hasDueRequests() && !opener.isClosed()) {
            unansweredCheckCount++;
        } else if (!stream.acceptsRequests()) {
            stream.close(Status.CANCELLED.withDescription("the node no longer leads"));
        }
        if (unansweredCheckCount == PROBE_CHECK_COUNT) {
            stream.markSilent(responseCount);
        }
        // A single node has no successor, until it reports another voter.
        if (!members.isGroup()) {
            return;
        }
        if (unansweredCheckCount == PROBE_CHECK_COUNT || silentCheckCount == IDLE_CHECK_COUNT) {
            sendProbe();
        }
        if (unansweredCheckCount >= MAX_CHECK_COUNT && (searchThread == null || !searchThread.isAlive())) {
            searchThread = DaemonThreads.createThread("xalog-search", () -> searchForSuccessor(responseCount));
            searchThread.start();
        }
    }

    private void sendProbe() {
        if (probe.isDone() && stream.acceptsRequests()) {
            probe = stream.sendProbe();
        }
    }

    private void searchForSuccessor(long responseCount) {
        try (LeaderSearch search = opener.startSearch()) {
            Http2Channel successor = search.findLeader(
                    point -> Long.compareUnsigned(point.getIncarnation(), incarnation) > 0,
                    () -> stream.getResponseCount() == responseCount && !stream.isClosed());
            stream.close(Status.UNAVAILABLE.withDescription(successor.authority() + " now leads"));
            successor.close();
        } catch (XalogException | InterruptedException exception) {
            LOGGER.log(Level.DEBUG, "an unresponsive leader has no successor", exception);
        }
    }
}
