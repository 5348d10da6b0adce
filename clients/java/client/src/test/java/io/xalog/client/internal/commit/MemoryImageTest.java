package io.xalog.client.internal.commit;

import static io.xalog.client.InternalAccess.getCoordinator;
import static io.xalog.client.InternalAccess.getStore;
import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.EmptyManager;
import io.xalog.client.FleetFixture;
import io.xalog.client.FleetSession;
import io.xalog.client.KnownBugs;
import io.xalog.client.Operations;
import io.xalog.client.RequestProxy;
import io.xalog.client.RequestProxy.Fault;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogException;
import io.xalog.client.XalogFleet;
import io.xalog.client.XalogSession;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.LogicalClock;
import io.xalog.client.internal.branch.Branch;
import io.xalog.client.internal.branch.FleetBranch;
import io.xalog.client.internal.commit.TransactionIds.Series;
import io.xalog.client.internal.commit.TransactionIds.TransactionId;
import io.xalog.client.internal.xa.ManagerAdapter;
import io.xalog.client.log.DecisionLog;
import io.xalog.testing.XalogNode;
import io.xalog.v1.BranchState;
import io.xalog.v1.MultiplexRequest;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A second fleet with a copy of the first one's series stands for a JVM that resumes from a memory image. */
class MemoryImageTest extends FleetFixture {
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);

    private Series imageSeries;

    @BeforeEach
    void takeImage() throws Exception {
        useFleet(LONG_TIMEOUT);
        Series series = getSeriesReference().get();
        imageSeries =
                new Series(series.startUnixMillis(), series.highRandomBits(), series.lowRandomBits(), new AtomicLong());
    }

    @SuppressWarnings("unchecked")
    private AtomicReference<Series> getSeriesReference() throws ReflectiveOperationException {
        Field field = TransactionIds.class.getDeclaredField("currentSeries");
        field.setAccessible(true);
        return (AtomicReference<Series>) field.get(getCoordinator(fleet).getTransactionIds());
    }

    private void resumeImage() throws Exception {
        useFleet(LONG_TIMEOUT);
        getSeriesReference().set(imageSeries);
    }

    private void commitPutOnBoth(byte[] key) throws XAException {
        Xid branchXid = createXid();
        runWork(branchXid, (first, second) -> {
            first.put(key, VALUE);
            second.put(key, VALUE);
        });
        resource.commit(branchXid, true);
    }

    private void restartStore(int storeIndex) throws Exception {
        nodes.get(storeIndex).restart();
        waitUntilConnected(fleet.getClients().get(storeIndex));
    }

    @Test
    void resumedFleetCommitsItsOwnWrites() throws Exception {
        commitPutOnBoth(KEY);
        resumeImage();
        commitPutOnBoth(OTHER_KEY);
        fleet.close();
        observers.forEach(observer -> assertArrayEquals(VALUE, observer.get(OTHER_KEY)));
    }

    @Test
    void resumedFleetReleasesNoOutcomeOfTheOriginal() throws Exception {
        proxies.get(1).setFault(MultiplexRequest::hasCommit, Fault.LOSE_REQUEST);
        commitPutOnBoth(KEY);
        XalogXid originalXid = waitForVote(1);
        assertArrayEquals(VALUE, fleet.getClients().get(0).get(KEY));
        resumeImage();
        runWork(xid, (first, second) -> first.put(OTHER_KEY, VALUE));
        resource.commit(xid, true);
        // An ID that was drawn before the JVM noticed the loss of its streams.
        Branch branch = new Branch(getStore(fleet.getClients().get(0)), xid, LONG_TIMEOUT, true);
        long idTime = LogicalClock.advanceTime();
        getCoordinator(fleet).getReleaser().addFinishedTransaction(imageSeries.createId(),
                () -> getCoordinator(fleet).getSeriesOwnership().isProven(imageSeries, idTime), List.of(branch));
        fleet.close();
        assertEquals(BranchState.BRANCH_STATE_COMMITTED, getStub(observers.get(0)).getBranch(originalXid).getState());
        proxies.get(1).endFaults();
        assertFinalValue(VALUE);
    }

    /** The streams appear to be those of the image, and lose the vote. */
    @Test
    void unansweredCommitIsNotTakenForThatOfTheOriginal() throws Exception {
        proxies.forEach(proxy -> proxy.setFault(MultiplexRequest::hasReleaseOutcomes, Fault.LOSE_REQUEST));
        commitPutOnBoth(KEY);
        resumeImage();
        imageSeries.extendProof(LogicalClock.advanceTime());
        proxies.forEach(proxy -> proxy.setFault(
                request -> RequestProxy.isVote(request) || request.hasReleaseOutcomes(), Fault.LOSE_REQUEST));
        assertXaError(XAException.XA_RBCOMMFAIL, () -> commitPutOnBoth(OTHER_KEY));
        assertNull(observers.get(0).get(OTHER_KEY));
    }

    @Test
    void seriesLastsAsLongAsOneStreamLinksItToThePresent() throws Exception {
        SeriesOwnership ownership = getCoordinator(fleet).getSeriesOwnership();
        Series series = getSeriesReference().get();
        for (int storeIndex = 0; storeIndex < 2; storeIndex++) {
            restartStore(storeIndex);
            fleet.getClients().get(1 - storeIndex).get(KEY);
            assertEquals(series, ownership.createId(getStore(fleet.getClients().get(storeIndex))).series());
        }
        nodes.forEach(XalogNode::kill);
        waitUntil("the streams are closed",
                () -> fleet.getClients().stream().allMatch(store -> getStub(store).findOpenStream() == null));
        assertFalse(ownership.tryProveVotes(series, LogicalClock.advanceTime(), List.of()));
        assertTrue(ownership.createId(getStore(fleet.getClients().get(0))).series().isUnreleased());
        nodes.get(0).start();
        waitUntilConnected(fleet.getClients().get(0));
        assertNotEquals(series, ownership.createId(getStore(fleet.getClients().get(0))).series());
    }

    @Test
    void firstTransactionOfANewClientTakesASeriesThatIsReleased() throws Exception {
        // On a loaded machine, one connection can take longer than the fleet waits.
        waitUntil("a new fleet's first ID is in a proven series", () -> {
            try (XalogClient newClient = configureClient(nodes.get(0).getEndpoint()).build();
                    XalogFleet newFleet = new XalogFleet(List.of(newClient))) {
                Series series = getCoordinator(newFleet).getSeriesOwnership().createId(getStore(newClient)).series();
                long idTime = LogicalClock.advanceTime();
                newClient.get(KEY);
                return !series.isUnreleased() && getCoordinator(newFleet).getSeriesOwnership().isProven(series, idTime);
            }
        });
    }

    /** Under access rules, each series takes one of the application's claims for as long as it has an outcome. */
    @Test
    void transactionsWithoutAStreamShareOneSeries() {
        AtomicLong clock = new AtomicLong();
        TransactionIds ids = new TransactionIds(clock::get);
        List<TransactionId> drawnIds = Stream.generate(ids::createUnreleasedId).limit(1000).toList();
        assertEquals(1, drawnIds.stream().map(TransactionId::series).distinct().count());
        assertEquals(1000, drawnIds.stream().map(TransactionId::encodeXid).distinct().count());
        Series series = drawnIds.get(0).series();
        assertFalse(ids.tryReplaceSeries(series));
        clock.set(Duration.ofMinutes(1).toMillis());
        assertTrue(ids.tryReplaceSeries(series));
        assertTrue(ids.createUnreleasedId().series().isUnreleased());
        assertEquals(clock.get(), ids.createUnreleasedId().series().startUnixMillis());
    }

    /** Two clients with one XID stand for two JVMs whose managers have resumed from one image. */
    @Test
    void unansweredCommitUnderAManagersXidIsNotTakenForThatOfTheOriginal() throws Exception {
        resource = session.getXAResource();
        runBranch(xid, branch -> branch.put(KEY, VALUE));
        resource.commit(xid, true);
        useClient(configureClient(proxies.get(0).getEndpoint()));
        proxies.get(0).setFault(MultiplexRequest::hasExecute, Fault.LOSE_REQUEST);
        Branch branch = new Branch(getStore(client), xid, LONG_TIMEOUT, true);
        branch.submit(() -> List.of(Operations.put(OTHER_KEY, VALUE)));
        assertThrows(XalogException.class, branch::commitOnePhase);
    }

    @Test
    void rollbackUnderAManagersXidLeavesTheVoteOfTheOriginal() throws Exception {
        resource = session.getXAResource();
        preparePut();
        useClient(configureClient(proxies.get(0).getEndpoint()));
        proxies.get(0).setFault(MultiplexRequest::hasExecute, Fault.LOSE_REQUEST);
        Branch branch = new Branch(getStore(client), xid, LONG_TIMEOUT, false);
        assertThrows(XalogException.class, () -> branch.submit(() -> List.of(Operations.put(OTHER_KEY, VALUE))));
        branch.abort();
        assertEquals(List.of(xid), listInDoubtXids(0));
    }

    /** The vote of the original has the XID and the run of the copy's, whose request is lost. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void unansweredVoteUnderAManagersXidLeavesTheVoteOfTheOriginal(boolean usesFleet) throws Exception {
        XalogXid managerXid = new XalogXid(usesFleet ? 78 : 79, new byte[] {1}, new byte[] {1});
        ManagerAdapter manager = installManager(managerXid);
        XalogClient copy = closeAfterTest(
                configureClient(proxies.get(0).getEndpoint()).setDeferredLocking(true).build());
        manager.startRecovery(client, null);
        manager.startRecovery(copy, null);
        prepareAsOriginal(managerXid);

        FleetSession copyFleetSession = closeAfterTest(new XalogFleet(List.of(copy))).createSession();
        XalogSession copySession = usesFleet ? copyFleetSession.getSession(copy) : copy.createSession();
        XAResource copyResource = usesFleet ? copyFleetSession.getXAResource() : copySession.getXAResource();
        copyResource.start(managerXid, XAResource.TMNOFLAGS);
        copySession.put(OTHER_KEY, VALUE);
        copyResource.end(managerXid, XAResource.TMSUCCESS);
        proxies.get(0).setFault(RequestProxy::isVote, Fault.LOSE_REQUEST);
        assertXaError(XAException.XA_RBCOMMFAIL, () -> copyResource.prepare(managerXid));
        // It follows the rollback on the copy's stream.
        assertEquals(BranchState.BRANCH_STATE_PREPARED, getStub(copy).getBranch(managerXid).getState());
    }

    /** The copy's manager has no such transaction, so it rolls back whatever its recovery lists. */
    @Test
    void knownBugRecoveryOfACopyDoesNotListTheVoteOfTheOriginal() throws Exception {
        XalogXid managerXid = new XalogXid(80, new byte[] {1}, new byte[] {1});
        ManagerAdapter manager = installManager(managerXid);
        manager.startRecovery(client, null);
        prepareAsOriginal(managerXid);
        List<Xid> listedXids = recoverXids(manager.startRecovery(createClient(node), null));
        KnownBugs.expectFailure("cloned-coordinator-repeats-xids", () -> assertEquals(List.of(), listedXids));
    }

    private ManagerAdapter installManager(XalogXid managerXid) throws Exception {
        DecisionLog log = closeAfterTest(DecisionLog.openLog(directory.resolve("decisions")));
        ManagerAdapter manager = new EmptyManager(managerXid.getFormatId(), log) {
            @Override
            public boolean tryDeferLocks(Xid branchXid, Runnable sender) {
                return true;
            }
        };
        manager.installAdapter();
        closeAfterTest(manager::uninstallAdapter);
        return manager;
    }

    /** The branch is not registered, as if it were in another JVM. */
    private void prepareAsOriginal(XalogXid managerXid) {
        Branch original = new Branch(getStore(client), managerXid, LONG_TIMEOUT, false);
        original.submit(() -> List.of(Operations.put(KEY, VALUE)));
        original.prepare(false);
    }

    /** Only the stream of a third store is older than the ID. As in a copy, it appears open and never responds. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void commitOnNewStreamsNeitherTrustsNorAwaitsAnUnusedOne(boolean beginsOnOldStream) throws Exception {
        fleet.close();
        proxies.add(closeAfterTest(new RequestProxy(startNode("third").getEndpoint())));
        useFleet(LONG_TIMEOUT);
        stopScans();
        proxies.get(2).setFault(request -> true, Fault.DELAY_REQUEST);
        int requestCount = proxies.get(2).listRequests(request -> true).size();
        resource.start(xid, XAResource.TMNOFLAGS);
        Runnable drawId = () -> FleetBranch.findBranch(xid).getStoreBranch(getStore(fleet.getClients().get(0)));
        if (beginsOnOldStream) {
            drawId.run();
        }
        killStore(0);
        killStore(1);
        drawId.run();
        for (int storeIndex = 0; storeIndex < 2; storeIndex++) {
            nodes.get(storeIndex).start();
            waitUntilConnected(fleet.getClients().get(storeIndex));
        }
        putOnBoth(getSession(0), getSession(1));
        resource.end(xid, XAResource.TMSUCCESS);
        if (beginsOnOldStream) {
            assertXaError(XAException.XA_RBCOMMFAIL, () -> resource.commit(xid, true));
        } else {
            resource.commit(xid, true);
        }
        assertEquals(requestCount, proxies.get(2).listRequests(request -> true).size());
        assertFinalValue(beginsOnOldStream ? null : VALUE);
    }
}
