package io.xalog.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.xalog.testing.Polling;
import io.xalog.testing.XalogGroup;
import io.xalog.v1.CommittedBranch;
import io.xalog.v1.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import javax.transaction.xa.XAResource;
import org.junit.jupiter.api.Test;

class ChangeFeedTest extends NodeFixture {
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);

    private static long getCounter(CommittedBranch commit) {
        assertEquals(1, commit.getChangesCount());
        return commit.getChanges(0).getValue().asReadOnlyByteBuffer().getLong();
    }

    private Void incrementCounters() throws Exception {
        commitLocally(transaction -> {
            transaction.increment(KEY, 1);
            transaction.increment(new byte[] {0}, 1);
        });
        return null;
    }

    @Test
    void feedContinuesASnapshotAcrossFailovers() throws Exception {
        XalogGroup group = closeAfterTest(new XalogGroup(directory));
        group.waitForLeader();
        useClient(configureClient(group.getEndpoint()).setRequestTimeout(LONG_TIMEOUT));
        incrementCounters();
        ChangeFeed feed = closeAfterTest(client.subscribe(client.createSnapshot().getPosition(), KEY));
        AtomicLong total = new AtomicLong(1);
        CompletableFuture<Void> consumer = CompletableFuture.runAsync(
                () -> feed.forEachRemaining(commit -> assertEquals(total.incrementAndGet(), getCounter(commit))));
        long commitCount =
                group.runThroughFailovers(() -> Retries.callTransaction(LONG_TIMEOUT, this::incrementCounters));
        Polling.waitUntil("the consumer has every commit", () -> total.get() > commitCount || consumer.isDone());
        feed.close();
        consumer.join();
        assertEquals(commitCount + 1, total.get());
    }

    @Test
    void feedStartsAtThePresentAndEndsWithItsClient() throws Exception {
        incrementCounters();
        ChangeFeed feed = closeAfterTest(client.subscribe(null, KEY));
        incrementCounters();
        incrementCounters();
        assertEquals(2, getCounter(feed.next()));
        assertEquals(3, getCounter(closeAfterTest(client.subscribe(feed.getPosition(), KEY)).next()));
        client.close();
        assertFalse(feed.hasNext());
    }

    @Test
    void feedOmitsTheBranchInDoubtThatItsFleetSnapshotShows() throws Exception {
        XalogClient other = createClient(startNode("second"));
        XalogSession otherSession = other.createSession();
        otherSession.getXAResource().start(xid, XAResource.TMNOFLAGS);
        otherSession.put(KEY, VALUE);
        otherSession.getXAResource().end(xid, XAResource.TMSUCCESS);
        otherSession.getXAResource().commit(xid, true);
        runBranch(xid, branch -> branch.increment(KEY, 10));
        resource.prepare(xid);
        FleetSnapshot snapshot = closeAfterTest(FleetSnapshot.create(List.of(client, other)));
        String position = snapshot.getSnapshot(client).getPosition();
        incrementCounters();
        resource.commit(xid, false);
        incrementCounters();
        ChangeFeed feed = closeAfterTest(client.subscribe(position, KEY));
        assertEquals(11, getCounter(feed.next()));
        assertEquals(12, getCounter(closeAfterTest(client.subscribe(feed.getPosition(), KEY)).next()));
    }

    @Test
    void positionOfAnotherTimelineIsRefused() {
        assertThrows(HistoryUnavailableException.class, () -> client.subscribe("7-0-0", KEY));
        assertEquals(ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
                assertThrows(XalogException.class, () -> client.subscribe("yesterday", KEY)).getCode());
    }
}
