package io.xalog.client.internal.transport;

import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.xalog.client.FaultProxy;
import io.xalog.client.NodeFixture;
import io.xalog.client.Retries;
import io.xalog.client.XalogClient;
import io.xalog.client.log.DecisionLog;
import io.xalog.testing.ChildProcess;
import io.xalog.testing.XalogGroup;
import io.xalog.testing.XalogNode;
import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest extends NodeFixture {
    /** Longer than any wait of the test, so that only the failure detector can leave a paused leader. */
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);

    @Test
    void eachOnePhaseCommitTakesEffectOnceWithOnlyAFollowersAddress() throws Exception {
        XalogGroup group = closeAfterTest(new XalogGroup(directory));
        useClient(configureClient(group.findFollowerAddress()).setRequestTimeout(LONG_TIMEOUT));
        long commitCount = group.runThroughFailovers(() -> Retries.callTransaction(LONG_TIMEOUT, () -> {
            commitLocally(transaction -> {
                transaction.get(OTHER_KEY);
                transaction.increment(KEY, 1);
            });
            return null;
        }));
        assertEquals(commitCount, ByteBuffer.wrap(client.get(KEY)).getLong());
    }

    @Test
    void readThatALeaderNeverAnswersIsRepeatedOnItsSuccessor() throws Exception {
        XalogGroup group = closeAfterTest(new XalogGroup(directory));
        useClient(configureClient(group.getEndpoint()).setRequestTimeout(LONG_TIMEOUT));
        commitPut(KEY, VALUE);
        group.waitForLeader().getProcess().sendSignal("STOP");
        assertArrayEquals(VALUE, runInBackground(() -> client.get(KEY)).get(1, TimeUnit.MINUTES));
    }

    @Test
    void idleStreamLearnsAReplacedMember() throws Exception {
        XalogGroup group = closeAfterTest(new XalogGroup(directory));
        MemberSet members = new MemberSet(group.getEndpoint());
        StreamOpener opener = new StreamOpener(members, new ChannelFactory(null), ByteString.EMPTY);
        closeAfterTest(opener::close);
        opener.openStream(LONG_TIMEOUT);
        String newAddress = group.replaceFollower();
        waitUntil("the client knows the new member",
                () -> members.listAddresses(ByteString.EMPTY).contains(newAddress));
    }

    @ParameterizedTest
    @ValueSource(strings = {"KILL", "STOP"})
    void idleClientOfASingleNodeFailsOverToAddedVoters(String signal) throws Exception {
        XalogNode firstNode = startNode("single", "--leader-priority=1");
        useClient(configureClient(firstNode.getEndpoint()).setRequestTimeout(LONG_TIMEOUT));
        commitPut(KEY, VALUE);
        assertEquals(firstNode, closeAfterTest(new XalogGroup(directory, firstNode)).waitForLeader());
        firstNode.getProcess().sendSignal(signal);
        Future<byte[]> value = runInBackground(() -> Retries.callTransaction(LONG_TIMEOUT, () -> client.get(KEY)));
        assertArrayEquals(VALUE, value.get(1, TimeUnit.MINUTES));
    }

    @Test
    void twoStoresInOneEndpointAreRefusedUnlessOneIsPinned() throws Exception {
        XalogNode second = startNode("second");
        String endpoint = node.getEndpoint() + " + " + second.getEndpoint();
        client.getStoreId();
        String storeId = createClient(second).getStoreId();
        useClient(configureClient(endpoint));
        String message = assertError(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, client::getStoreId).getMessage();
        assertTrue(message.contains("different stores"), message);

        useClient(configureClient(endpoint).setStoreId(storeId));
        assertEquals(storeId, client.getStoreId());
    }

    /** A node of another store has taken the address of the third member, and at first is alone in answering. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reusedAddressDoesNotChooseTheStore(boolean isFollower) throws Exception {
        XalogGroup group = closeAfterTest(new XalogGroup(directory));
        String storeId = closeAfterTest(configureClient(group.getEndpoint()).build()).getStoreId();
        String foreignAddress =
                isFollower ? closeAfterTest(new XalogGroup(directory)).findFollowerAddress() : node.getEndpoint();
        List<String> addresses = new ArrayList<>(List.of(foreignAddress));
        List<FaultProxy> proxies = new ArrayList<>();
        for (String member : List.of(group.getEndpoint().split("\\+")).subList(0, 2)) {
            FaultProxy proxy = closeAfterTest(new FaultProxy(member));
            proxy.setRefusesConnections(true);
            proxies.add(proxy);
            addresses.add(proxy.getEndpoint());
        }
        String endpoint = String.join("+", addresses);
        List<XalogClient> clients = List.of(closeAfterTest(configureClient(endpoint).build()),
                closeAfterTest(configureClient(endpoint).setStoreId(storeId).build()));
        for (XalogClient member : clients) {
            assertTrue(assertError(ErrorCode.ERROR_CODE_UNAVAILABLE, member::getStoreId).isRetryable());
        }
        proxies.forEach(proxy -> proxy.setRefusesConnections(false));
        for (XalogClient member : clients) {
            assertEquals(storeId, Retries.callTransaction(LONG_TIMEOUT, member::getStoreId));
        }
    }

    /** A copy with an earlier incarnation stands for a deposed leader, and at first is alone in answering. */
    @Test
    void newClientWaitsForTheIncarnationThatTheDecisionLogRemembers() throws Exception {
        XalogNode deposed = startNode("deposed");
        deposed.kill();
        node.kill();
        Files.move(deposed.getDataDirectory(), directory.resolve("unused"));
        ChildProcess.runCommand(List.of("cp", "-a", node.getDataDirectory().toString(),
                deposed.getDataDirectory().toString()), directory.resolve("cp.log"));
        deposed.start();
        node.start();
        // A start advances the incarnation by a random amount.
        while (readIncarnation(node) <= readIncarnation(deposed)) {
            node.restart();
        }
        DecisionLog log = closeAfterTest(DecisionLog.openLog(directory.resolve("decisions")));
        getStub(client).rememberStore(log, "store");
        String storeId = client.getStoreId();
        log.flushUpdates().join();

        FaultProxy proxy = closeAfterTest(new FaultProxy(node.getEndpoint()));
        proxy.setRefusesConnections(true);
        useClient(configureClient(proxy.getEndpoint() + "+" + deposed.getEndpoint()).setStoreId(storeId));
        getStub(client).rememberStore(log, "store");
        assertTrue(assertError(ErrorCode.ERROR_CODE_UNAVAILABLE, client::getStoreId).isRetryable());
    }

    private long readIncarnation(XalogNode target) throws InterruptedException {
        StreamOpener opener =
                new StreamOpener(new MemberSet(target.getEndpoint()), new ChannelFactory(null), ByteString.EMPTY);
        closeAfterTest(opener::close);
        opener.openStream(LONG_TIMEOUT);
        return opener.getIncarnation();
    }

    @Test
    void hintOfAnotherStoreDoesNotReplaceThatOfThePinnedStore() {
        MemberSet members = new MemberSet("configured:1");
        for (String store : List.of("own", "foreign", "own")) {
            members.recordLeaderHint(Error.newBuilder().setCode(ErrorCode.ERROR_CODE_NOT_LEADER)
                    .setStoreId(ByteString.copyFromUtf8(store))
                    .setLeaderAddress(store + ":1")
                    .setLeaderEpoch(store.length())
                    .build());
        }
        assertEquals(Set.of("configured:1", "own:1"), members.listAddresses(ByteString.copyFromUtf8("own")));
    }
}
