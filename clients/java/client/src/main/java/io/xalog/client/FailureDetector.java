package io.xalog.client;

import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.xalog.v1.GetStoreInfoRequest;
import io.xalog.v1.MultiplexRequest;
import java.lang.System.Logger.Level;
import java.util.concurrent.CompletableFuture;

/**
 * Closes a stream to a group's leader once a later incarnation serves. A machine that loses power closes no
 * connection. A wrong suspicion closes none either, and costs only a search.
 */
final class FailureDetector {
    private static final long CHECK_INTERVAL_MILLIS = 50;
    /** A probe is sent after this many checks without any response. */
    private static final int PROBE_CHECK_COUNT = 2;
    /** The search starts after this many. Checks are counted, so that a pause of this JVM is no evidence. */
    private static final int MAX_CHECK_COUNT = 4;
    /** One leader can outlast all of its followers, so the members are refreshed this often. */
    private static final int REFRESH_CHECK_COUNT = 20;
    private static final System.Logger LOGGER = System.getLogger(FailureDetector.class.getName());

    private final MultiplexStream stream;
    private final MemberSet members;
    private final StreamOpener opener;
    private final long incarnation;
    private CompletableFuture<Void> probe = CompletableFuture.completedFuture(null);

    /** stream must be the latest of opener. */
    FailureDetector(MultiplexStream stream, MemberSet members, StreamOpener opener) {
        this.stream = stream;
        this.members = members;
        this.opener = opener;
        incarnation = opener.getIncarnation();
    }

    /** Returns once the stream is closed. */
    void monitorStream() throws InterruptedException {
        int unansweredCheckCount = 0;
        for (long checkCount = 1; !stream.isClosed(); checkCount++) {
            long responseCount = stream.getResponseCount();
            if (unansweredCheckCount >= MAX_CHECK_COUNT) {
                searchForSuccessor(responseCount);
            }
            Thread.sleep(CHECK_INTERVAL_MILLIS);
            if (stream.getResponseCount() != responseCount) {
                unansweredCheckCount = 0;
            }
            if (stream.hasPendingRequests() && !opener.isClosed()) {
                unansweredCheckCount++;
            } else if (!stream.acceptsRequests()) {
                stream.close(Status.CANCELLED.withDescription("the node no longer leads"));
            }
            if (unansweredCheckCount == PROBE_CHECK_COUNT || checkCount % REFRESH_CHECK_COUNT == 0) {
                sendProbe();
            }
        }
    }

    /** The node answers this without waiting for a lock or a sync. */
    private void sendProbe() {
        if (probe.isDone() && stream.acceptsRequests()) {
            MultiplexRequest.Builder request =
                    MultiplexRequest.newBuilder().setGetStoreInfo(GetStoreInfoRequest.getDefaultInstance());
            probe = stream.sendRequest(request).thenAccept(response -> {
                if (response.hasGetStoreInfo()) {
                    members.recordMembers(response.getGetStoreInfo().getMemberAddressesList());
                }
            });
        }
    }

    private void searchForSuccessor(long responseCount) throws InterruptedException {
        try (LeaderSearch search = opener.startSearch()) {
            ManagedChannel successor = search.findLeader(
                    point -> Long.compareUnsigned(point.getIncarnation(), incarnation) > 0,
                    () -> stream.getResponseCount() == responseCount && !stream.isClosed());
            stream.close(Status.UNAVAILABLE.withDescription(successor.authority() + " now leads"));
            successor.shutdownNow();
        } catch (XalogException exception) {
            LOGGER.log(Level.DEBUG, "an unresponsive leader has no successor", exception);
        }
    }
}
