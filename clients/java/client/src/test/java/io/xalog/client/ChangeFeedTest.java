package io.xalog.client;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.testing.Polling;
import io.xalog.testing.XalogGroup;
import io.xalog.testing.XalogNode;
import io.xalog.v1.CommittedBranch;
import io.xalog.v1.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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
        commitSiblingBranch(other);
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
    void feedReadsTheStoreOfMostAddresses() throws Exception {
        XalogGroup group = closeAfterTest(new XalogGroup(directory));
        String endpoint = group.getEndpoint().replaceFirst("^[^+]+", node.getEndpoint());
        XalogClient consumer = closeAfterTest(configureClient(endpoint).setRequestTimeout(LONG_TIMEOUT).build());
        ChangeFeed feed = closeAfterTest(consumer.subscribe(null, KEY));
        commitLocally(transaction -> transaction.increment(KEY, 100));
        useClient(configureClient(group.getEndpoint()).setRequestTimeout(LONG_TIMEOUT));
        Retries.callTransaction(LONG_TIMEOUT, this::incrementCounters);
        assertEquals(1, getCounter(feed.next()));
    }

    @Test
    void positionExpiresOnlyOnceEveryVoterLacksIt() throws Exception {
        XalogGroup group =
                closeAfterTest(new XalogGroup(directory, List.of("--history-size=0", "--segment-size=64KiB")));
        useClient(configureClient(group.getEndpoint()).setRequestTimeout(LONG_TIMEOUT));
        String position = closeAfterTest(client.subscribe()).getPosition();
        Polling.waitUntil("the position has expired", () -> {
            for (int index = 0; index < 10; index++) {
                Retries.callTransaction(LONG_TIMEOUT, () -> {
                    commitPut(KEY, new byte[32 << 10]);
                    return null;
                });
            }
            group.cleanLog();
            try {
                client.subscribe(position, KEY).close();
                return false;
            } catch (HistoryUnavailableException expected) {
                return true;
            }
        });
        XalogNode leader = group.waitForLeader();
        XalogNode follower = group.getMembers().stream().filter(member -> member != leader).findFirst().orElseThrow();
        follower.kill();
        XalogClient consumer =
                closeAfterTest(configureClient(group.getEndpoint()).setRequestTimeout(Duration.ofSeconds(2)).build());
        XalogException failure = assertThrows(XalogException.class, () -> consumer.subscribe(position, KEY));
        assertTrue(failure.isRetryable(), failure::toString);
        follower.start();
        assertThrows(HistoryUnavailableException.class, () -> client.subscribe(position, KEY));
    }

    @Test
    void feedStartsWhileOneOfItsTwoLearnersIsDown() throws Exception {
        XalogGroup group = closeAfterTest(new XalogGroup(directory));
        XalogNode stoppedLearner = closeAfterTest(group.addLearner());
        String endpoint = closeAfterTest(group.addLearner()).getEndpoint() + "+" + stoppedLearner.getEndpoint();
        stoppedLearner.kill();
        XalogClient consumer = closeAfterTest(configureClient(endpoint).setRequestTimeout(LONG_TIMEOUT).build());
        ChangeFeed feed = closeAfterTest(consumer.subscribe(null, KEY));
        useClient(configureClient(group.getEndpoint()).setRequestTimeout(LONG_TIMEOUT));
        Retries.callTransaction(LONG_TIMEOUT, this::incrementCounters);
        assertEquals(1, getCounter(feed.next()));
    }

    @Test
    void commitWhoseTransferOutlastsTheTimeoutsArrivesWhole() throws Exception {
        byte[] value = new byte[5 << 20];
        new Random(1).nextBytes(value);
        String position = closeAfterTest(client.subscribe()).getPosition();
        commitPut(KEY, value);
        FaultProxy proxy = closeAfterTest(new FaultProxy(node.getEndpoint()));
        proxy.setNanosPerByte(1000);
        XalogClient consumer =
                closeAfterTest(configureClient(proxy.getEndpoint()).setRequestTimeout(Duration.ofSeconds(1)).build());
        Polling.waitUntil("the commit has arrived", () -> {
            try (ChangeFeed feed = consumer.subscribe(position, KEY)) {
                assertArrayEquals(value, feed.next().getChanges(0).getValue().toByteArray());
                return true;
            } catch (XalogException failure) {
                assertTrue(failure.isRetryable(), failure::toString);
                return false;
            }
        });
    }

    @Test
    void fragmentsRestartTheRequestTimeout() throws Exception {
        byte[] value = new byte[5 << 20];
        String position = closeAfterTest(client.subscribe()).getPosition();
        commitPut(KEY, value);
        FaultProxy proxy = closeAfterTest(new FaultProxy(node.getEndpoint()));
        proxy.setByteLimit(2 << 20);
        XalogClient consumer =
                closeAfterTest(configureClient(proxy.getEndpoint()).setRequestTimeout(Duration.ofSeconds(10)).build());
        CompletableFuture.delayedExecutor(15, TimeUnit.SECONDS, Runnable::run)
                .execute(() -> proxy.setByteLimit(Long.MAX_VALUE));
        ChangeFeed feed = closeAfterTest(consumer.subscribe(position, KEY));
        assertArrayEquals(value, feed.next().getChanges(0).getValue().toByteArray());
    }

    @Test
    void expiredPositionThatListsABranchInDoubtIsRefused() throws Exception {
        XalogGroup group =
                closeAfterTest(new XalogGroup(directory, List.of("--history-size=16MiB", "--segment-size=8MiB")));
        XalogClient other = createClient(startNode("second"));
        commitSiblingBranch(other);
        group.waitForLeader();
        useClient(configureClient(group.getEndpoint()).setRequestTimeout(LONG_TIMEOUT));
        runBranch(xid, branch -> branch.put(new byte[] {-1}, VALUE));
        resource.prepare(xid);
        for (byte index = 0; index < 30; index++) {
            commitPutWithRetries(new byte[] {index}, 100_000);
        }
        String position;
        try (FleetSnapshot snapshot = FleetSnapshot.create(List.of(client, other))) {
            position = snapshot.getSnapshot(client).getPosition();
        }
        Polling.waitUntil("the position has expired", () -> {
            for (int index = 0; index < 16; index++) {
                commitPutWithRetries(KEY, 1 << 20);
            }
            group.cleanLog();
            try (ChangeFeed feed = client.subscribe(position, new byte[0])) {
                int readCount = 0;
                while (feed.readCommits().isEmpty()) {
                    assertTrue(++readCount < 100, "the feed neither advances nor fails");
                }
                return false;
            } catch (HistoryUnavailableException expected) {
                return true;
            }
        });
    }

    private void commitPutWithRetries(byte[] key, int valueLength) throws Exception {
        Retries.callTransaction(LONG_TIMEOUT, () -> {
            commitPut(key, new byte[valueLength]);
            return null;
        });
    }

    private void commitSiblingBranch(XalogClient other) throws Exception {
        XalogSession otherSession = other.createSession();
        otherSession.getXAResource().start(xid, XAResource.TMNOFLAGS);
        otherSession.put(KEY, VALUE);
        otherSession.getXAResource().end(xid, XAResource.TMSUCCESS);
        otherSession.getXAResource().commit(xid, true);
    }

    @Test
    void fleetSnapshotHasItsRenewalIntervalOnTopOfItsTimeout() throws Exception {
        List<XalogClient> clients = List.of(client, createClient(startNode("second")));
        FleetSnapshot snapshot = closeAfterTest(FleetSnapshot.create(clients, Duration.ofMillis(800)));
        Thread.sleep(1100);
        XalogException failure =
                assertThrows(SnapshotExpiredException.class, () -> snapshot.getSnapshot(client).get(KEY));
        assertTrue(failure.getMessage().contains("not used for 1s"), failure::toString);
    }

    @Test
    void readCommitsMergesTheResponsesThatHaveArrived() throws Exception {
        ChangeFeed feed = closeAfterTest(client.subscribe(null, KEY));
        ChangeFeed otherFeed = closeAfterTest(client.subscribe(null, KEY));
        // The other feed's waits separate the commits' responses.
        for (int index = 0; index < 40; index++) {
            incrementCounters();
            otherFeed.next();
        }
        long total = 0;
        for (int readCount = 1; total < 40; readCount++) {
            assertTrue(readCount <= 10, "10 reads returned " + total + " commits");
            for (CommittedBranch commit : feed.readCommits()) {
                assertEquals(++total, getCounter(commit));
            }
        }
    }

    @Test
    void positionOfAnotherTimelineIsRefused() {
        assertThrows(HistoryUnavailableException.class, () -> client.subscribe("7-0-0", KEY));
        assertEquals(ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
                assertThrows(XalogException.class, () -> client.subscribe("yesterday", KEY)).getCode());
    }
}
