package io.xalog.client;

import static io.xalog.client.InternalAccess.getCoordinator;
import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.xalog.client.internal.commit.FleetCoordinator;
import io.xalog.testing.XalogNode;
import io.xalog.v1.MultiplexRequest;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.function.BiConsumer;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test two nodes, a proxy in front of each, and observers that bypass the proxies. */
public abstract class FleetFixture extends NodeFixture {
    protected final List<XalogNode> nodes = new ArrayList<>();
    protected final List<RequestProxy> proxies = new ArrayList<>();
    protected final List<XalogClient> observers = new ArrayList<>();
    protected XalogFleet fleet;
    protected FleetSession fleetSession;

    protected FleetFixture() {
    }

    @BeforeEach
    final void startSecondNode() throws Exception {
        nodes.addAll(List.of(node, startNode("second")));
        for (XalogNode target : nodes) {
            proxies.add(closeAfterTest(new RequestProxy(target.getEndpoint())));
            observers.add(createClient(target));
        }
    }

    /** Sets fleet, fleetSession and resource, which reach the nodes through the proxies. */
    protected final void useFleet(Duration requestTimeout) throws Exception {
        List<XalogClient> clients = new ArrayList<>();
        for (RequestProxy proxy : proxies) {
            clients.add(closeAfterTest(configureClient(proxy.getEndpoint()).setRequestTimeout(requestTimeout).build()));
            waitUntilConnected(clients.get(clients.size() - 1));
        }
        fleet = closeAfterTest(new XalogFleet(clients));
        closeAfterTest(() -> proxies.forEach(RequestProxy::endFaults));
        fleetSession = fleet.createSession();
        resource = fleetSession.getXAResource();
    }

    /** After this, only the test's requests open a stream of the fleet or get a response. */
    protected final void stopScans() throws Exception {
        ((ExecutorService) getAccessibleField(FleetCoordinator.class, "scheduler").get(getCoordinator(fleet)))
                .shutdown();
        ((Thread) getAccessibleField(FleetCoordinator.class, "scanThread").get(getCoordinator(fleet))).join();
        waitUntil("the last scans are answered", () -> fleet.getClients().stream()
                .noneMatch(store -> getStub(store).findLatestStream().hasPendingRequests()));
    }

    protected static Field getAccessibleField(Class<?> type, String name) throws NoSuchFieldException {
        Field field = type.getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    /** Kills the node, and closes the fleet's stream to its proxy. */
    protected final void killStore(int storeIndex) throws Exception {
        nodes.get(storeIndex).kill();
        XalogClient store = fleet.getClients().get(storeIndex);
        assertThrows(XalogException.class, store::getStoreId);
        waitUntil("the stream is closed", () -> getStub(store).findOpenStream() == null);
    }

    /** Starts the resolver of another application, which no fault affects. */
    protected final XalogFleet startOtherFleet() {
        return closeAfterTest(new XalogFleet(observers));
    }

    /** Starts the branch, runs the work on the two stores' sessions and ends the association. */
    protected final void runWork(Xid branchXid, BiConsumer<XalogSession, XalogSession> work) throws XAException {
        resource.start(branchXid, XAResource.TMNOFLAGS);
        work.accept(getSession(0), getSession(1));
        resource.end(branchXid, XAResource.TMSUCCESS);
    }

    protected final XalogSession getSession(int storeIndex) {
        return fleetSession.getSession(fleet.getClients().get(storeIndex));
    }

    protected static void putOnBoth(XalogSession first, XalogSession second) {
        first.put(KEY, VALUE);
        second.put(KEY, VALUE);
    }

    protected final List<XalogXid> listInDoubtXids(int storeIndex) {
        return List.copyOf(getStub(observers.get(storeIndex)).recover().keySet());
    }

    protected final XalogXid waitForVote(int storeIndex) throws Exception {
        List<XalogXid> xids = new ArrayList<>();
        waitUntil("store " + storeIndex + " has voted", () -> xids.addAll(listInDoubtXids(storeIndex)));
        return xids.get(0);
    }

    /** Waits until KEY is free on both stores, and checks its value. */
    protected final void assertFinalValue(byte[] expectedValue) throws Exception {
        waitUntil("no branch is in doubt", () -> listInDoubtXids(0).isEmpty() && listInDoubtXids(1).isEmpty());
        for (XalogClient observer : observers) {
            assertArrayEquals(expectedValue, Retries.callTransaction(Duration.ofSeconds(30), () -> observer.get(KEY)));
        }
    }

    /** Unlike the command line, this also decides a marked branch without a further flag. */
    protected final void decideAsOperator(int storeIndex, XalogXid branchXid, boolean isCommit) {
        MultiplexRequest.Builder request = MultiplexRequest.newBuilder();
        if (isCommit) {
            request.getCommitBuilder().setXid(branchXid.message()).setHeuristicReason("test");
        } else {
            request.getRollbackBuilder().setXid(branchXid.message()).setHeuristicReason("test");
        }
        getStub(observers.get(storeIndex)).startCall(request).getResponse();
    }
}
