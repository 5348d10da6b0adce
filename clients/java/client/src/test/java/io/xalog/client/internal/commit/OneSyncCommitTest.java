package io.xalog.client.internal.commit;

import static io.xalog.client.InternalAccess.getCoordinator;
import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.ConditionFailedException;
import io.xalog.client.DeferringManager;
import io.xalog.client.FleetFixture;
import io.xalog.client.FleetResources;
import io.xalog.client.FleetSession;
import io.xalog.client.InternalAccess;
import io.xalog.client.KnownBugs;
import io.xalog.client.OutcomeUnknownException;
import io.xalog.client.RequestProxy;
import io.xalog.client.RequestProxy.Fault;
import io.xalog.client.Retries;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogException;
import io.xalog.client.XalogFleet;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.recovery.OneSyncResolver;
import io.xalog.testing.XalogGroup;
import io.xalog.v1.BranchState;
import io.xalog.v1.Completion;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.MultiplexRequest;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A fleet's one-phase commit, without a manager. */
class OneSyncCommitTest extends FleetFixture {
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(2);

    /** Limits only the wait for a commit's outcome. Healthy requests keep their timeout, which no load exceeds. */
    private void setOutcomeTimeout(Duration timeout) throws ReflectiveOperationException {
        Field field = FleetCoordinator.class.getDeclaredField("requestTimeout");
        field.setAccessible(true);
        field.set(getCoordinator(fleet), timeout);
    }

    private Future<?> startCommit(Xid branchXid) {
        return runInBackground(() -> {
            resource.commit(branchXid, true);
            return null;
        });
    }

    /** Of the transactions that have used the first store. */
    private XalogXid getOrderedXid(int transactionIndex) {
        return proxies.get(0).listRequests(MultiplexRequest::hasExecute).stream()
                .map(request -> new XalogXid(request.getExecute().getXid())).distinct().toList().get(transactionIndex);
    }

    private boolean isReleased(int storeIndex, XalogXid orderedXid) {
        try {
            getStub(observers.get(storeIndex)).getBranch(orderedXid);
            return false;
        } catch (XalogException exception) {
            return exception.getCode() == ErrorCode.ERROR_CODE_OUTCOME_RELEASED;
        }
    }

    /** Returns the XID of the exception. */
    private Xid assertUnknownOutcome() {
        XAException exception = assertThrows(XAException.class, () -> resource.commit(xid, true));
        assertEquals(XAException.XAER_RMFAIL, exception.errorCode);
        return assertInstanceOf(OutcomeUnknownException.class, exception.getCause()).getXid();
    }

    @Test
    void votesAreRequestedInParallelAndTheCallerDoesNotWaitForTheCommits() throws Exception {
        useFleet(LONG_TIMEOUT);
        runWork(xid, FleetFixture::putOnBoth);
        proxies.forEach(proxy -> proxy.disconnectAtVote(Fault.NONE));
        proxies.get(0).setFault(RequestProxy::isVote, Fault.DELAY_RESPONSE);
        Future<?> commit = startCommit(xid);
        assertEquals(waitForVote(0), waitForVote(1));
        assertFalse(commit.isDone());
        proxies.get(0).endFaults();
        commit.get();
        assertEquals(1, listInDoubtXids(1).size());
        proxies.get(1).endFaults();
        assertFinalValue(VALUE);
    }

    @Test
    void nextTransactionOfTheClientNeverMeetsTheLocksOfItsCommitOrRollback() throws Exception {
        useFleet(LONG_TIMEOUT);
        for (long index = 0; index < 100; index++) {
            long expectedSum = (index + 1) / 2 + 1;
            Xid branchXid = createXid();
            runWork(branchXid, (first, second) ->
                    assertEquals(List.of(expectedSum, expectedSum), List.of(first.add(KEY, 1), second.add(KEY, 1))));
            if (index % 2 == 0) {
                resource.commit(branchXid, true);
            } else {
                resource.rollback(branchXid);
            }
        }
    }

    @Test
    void undeliveredCommitPrecedesTheFirstRequestOnANewStream() throws Exception {
        useFleet(LONG_TIMEOUT);
        runWork(xid, FleetFixture::putOnBoth);
        proxies.get(1).setFault(MultiplexRequest::hasCommit, Fault.LOSE_REQUEST);
        resource.commit(xid, true);
        nodes.get(1).kill();
        proxies.get(1).endFaults();
        nodes.get(1).start();
        waitUntil("the client has reconnected", () -> {
            try {
                assertArrayEquals(VALUE, fleet.getClients().get(1).get(KEY));
                return true;
            } catch (XalogException exception) {
                assertEquals(ErrorCode.ERROR_CODE_UNAVAILABLE, exception.getCode());
                return false;
            }
        });
    }

    @Test
    void singleStoreCommitsWithoutAVoteAndAnUnusedSessionMakesNoRequest() throws Exception {
        useFleet(LONG_TIMEOUT);
        runWork(xid, (first, second) -> first.put(KEY, VALUE));
        resource.commit(xid, true);
        Xid emptyXid = createXid();
        runWork(emptyXid, (first, second) -> { });
        resource.commit(emptyXid, true);
        fleet.close();
        assertArrayEquals(VALUE, observers.get(0).get(KEY));
        assertEquals(List.of(Completion.COMPLETION_COMMIT),
                proxies.get(0).listRequests(request -> RequestProxy.isVote(request) || request.hasCommit()).stream()
                        .map(request -> request.getExecute().getCompletion()).toList());
        assertEquals(List.of(),
                proxies.get(1).listRequests(request -> request.hasExecute() || request.hasReleaseOutcomes()));
    }

    @ParameterizedTest
    @EnumSource(names = {"LOSE_REQUEST", "LOSE_RESPONSE"})
    void singleStoreReportsTheOutcomeOfAnUnansweredCommit(Fault fault) throws Exception {
        useFleet(LONG_TIMEOUT);
        runWork(xid, (first, second) -> first.put(KEY, VALUE));
        proxies.get(0).setFault(RequestProxy::isVote, fault);
        if (fault == Fault.LOSE_RESPONSE) {
            resource.commit(xid, true);
        } else {
            assertXaError(XAException.XA_RBCOMMFAIL, () -> resource.commit(xid, true));
        }
        assertArrayEquals(fault == Fault.LOSE_RESPONSE ? VALUE : null, observers.get(0).get(KEY));
    }

    @ParameterizedTest
    @EnumSource(names = {"LOSE_REQUEST", "LOSE_RESPONSE"})
    void missingVoteRollsBackOnceAnotherStoreHasMadeThatDurable(Fault fault) throws Exception {
        useFleet(LONG_TIMEOUT);
        runWork(xid, FleetFixture::putOnBoth);
        proxies.get(1).disconnectAtVote(fault);
        assertXaError(XAException.XA_RBCOMMFAIL, () -> resource.commit(xid, true));
        assertNull(observers.get(0).get(KEY));
        if (fault == Fault.LOSE_RESPONSE) {
            startOtherFleet();
        } else {
            proxies.get(1).endFaults();
        }
        assertFinalValue(null);
    }

    @Test
    void readerKeepsItsLocksUntilTheWriterHasVoted() throws Exception {
        useFleet(LONG_TIMEOUT);
        stopScans();
        runWork(xid, (first, second) -> {
            first.get(KEY);
            second.put(KEY, VALUE);
        });
        proxies.get(1).setFault(RequestProxy::isVote, Fault.DELAY_REQUEST);
        Future<?> commit = startCommit(xid);
        waitUntil("the reader has voted", () ->
                getStub(observers.get(0)).getBranch(getOrderedXid(0)).getState() != BranchState.BRANCH_STATE_ACTIVE);
        assertError(ErrorCode.ERROR_CODE_LOCK_CONFLICT, () -> commitPut(KEY, VALUE));
        proxies.get(1).endFaults();
        commit.get();
    }

    @Test
    void readerThatHasLostItsLocksPreventsTheCommit() throws Exception {
        useFleet(LONG_TIMEOUT);
        runWork(xid, (first, second) -> {
            second.get(KEY);
            first.put(KEY, VALUE);
        });
        nodes.get(1).restart();
        waitUntilConnected(fleet.getClients().get(1));
        assertXaError(XAException.XA_RBROLLBACK, () -> resource.commit(xid, true));
        assertFinalValue(null);
    }

    @Test
    void transactionWithoutWritesIsNeverUnknown() throws Exception {
        useFleet(LONG_TIMEOUT);
        runWork(xid, (first, second) -> assertArrayEquals(first.get(KEY), second.get(KEY)));
        proxies.forEach(proxy -> proxy.disconnectAtVote(Fault.LOSE_RESPONSE));
        assertXaError(XAException.XA_RBCOMMFAIL, () -> resource.commit(xid, true));
    }

    @Test
    void failureOnOneStoreMakesTheOthersRollbackOnly() throws Exception {
        useFleet(LONG_TIMEOUT);
        assertXaError(XAException.XA_RBINTEGRITY, () -> runWork(xid, (first, second) -> {
            first.put(KEY, VALUE);
            assertThrows(ConditionFailedException.class, () -> second.check(KEY, VALUE));
            assertError(ErrorCode.ERROR_CODE_ALREADY_DECIDED, () -> first.get(KEY));
        }));
        assertXaError(XAException.XA_RBINTEGRITY, () -> resource.commit(xid, true));
        assertFinalValue(null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void unknownOutcomeIsDecidedByAnotherFleetAndEveryLaterCallFollowsTheVotes(boolean hasEveryVote) throws Exception {
        useFleet(LONG_TIMEOUT);
        setOutcomeTimeout(SHORT_TIMEOUT);
        runWork(xid, FleetFixture::putOnBoth);
        proxies.get(0).disconnectAtVote(Fault.LOSE_RESPONSE);
        proxies.get(1).disconnectAtVote(hasEveryVote ? Fault.LOSE_RESPONSE : Fault.LOSE_REQUEST);
        Xid orderedXid = assertUnknownOutcome();
        assertEquals(orderedXid, waitForVote(0));
        assertXaError(XAException.XAER_RMFAIL, () -> resource.commit(xid, false));
        startOtherFleet();
        assertFinalValue(hasEveryVote ? VALUE : null);

        proxies.get(0).endFaults();
        waitUntil("the owner has the outcome", () -> {
            try {
                assertEquals(hasEveryVote, fleet.resolveOutcome(orderedXid));
                return true;
            } catch (OutcomeUnknownException exception) {
                return false;
            }
        });
        assertEquals(hasEveryVote, client.resolveOutcome(orderedXid));
        // Atomikos replays through this resource.
        resource = FleetResources.createReplayResource();
        if (hasEveryVote) {
            resource.commit(xid, false);
            assertXaError(XAException.XA_HEURCOM, () -> resource.rollback(xid));
        } else {
            assertXaError(XAException.XA_HEURRB, () -> resource.commit(xid, false));
            resource.rollback(xid);
        }
    }

    @Test
    void workWithAnUnknownOutcomeIsNotRepeated() throws Exception {
        useFleet(LONG_TIMEOUT);
        setOutcomeTimeout(SHORT_TIMEOUT);
        proxies.forEach(proxy -> proxy.disconnectAtVote(Fault.LOSE_RESPONSE));
        AtomicInteger attemptCount = new AtomicInteger();
        assertXaError(XAException.XAER_RMFAIL, () -> Retries.runTransaction(LONG_TIMEOUT, () -> {
            attemptCount.incrementAndGet();
            runWork(xid, FleetFixture::putOnBoth);
            resource.commit(xid, true);
        }));
        assertEquals(1, attemptCount.get());
    }

    /** Narayana would report the exception itself as a commit. */
    @Test
    void uncheckedExceptionAfterTheVotesIsAnUnknownOutcome() throws Exception {
        useFleet(LONG_TIMEOUT);
        runWork(xid, FleetFixture::putOnBoth);
        proxies.forEach(proxy -> proxy.disconnectAtVote(Fault.LOSE_RESPONSE));
        setOutcomeTimeout(null);
        XAException exception = assertThrows(XAException.class, () -> resource.commit(xid, true));
        setOutcomeTimeout(SHORT_TIMEOUT);
        assertEquals(XAException.XAER_RMFAIL, exception.errorCode);
        assertInstanceOf(NullPointerException.class, exception.getCause().getCause());
        startOtherFleet();
        assertFinalValue(VALUE);
    }

    @Test
    void ownerCommitsIfAResolverHasFencedEveryVote() throws Exception {
        useFleet(LONG_TIMEOUT);
        runWork(xid, FleetFixture::putOnBoth);
        proxies.forEach(proxy -> proxy.disconnectAtVote(Fault.LOSE_RESPONSE));
        Future<?> commit = startCommit(xid);
        assertEquals(ParticipantStates.Resolution.COMMIT, fenceVotes());
        proxies.forEach(RequestProxy::endFaults);
        commit.get();
        assertFinalValue(VALUE);
    }

    /** Acts as a resolver that dies before it sends its decision. */
    private ParticipantStates.Resolution fenceVotes() throws Exception {
        XalogXid orderedXid = waitForVote(0);
        waitForVote(1);
        return MarkedTransaction.parseContext(orderedXid, getStub(observers.get(0)).recover().get(orderedXid))
                .findDecision(new OneSyncResolver(observers.stream().map(InternalAccess::getStore).toList())
                        ::sendRequest).join().getResolution();
    }

    @Test
    void operatorRollbackBesideAFencedVoteIsAMixedOutcome() throws Exception {
        useFleet(LONG_TIMEOUT);
        runWork(xid, FleetFixture::putOnBoth);
        proxies.forEach(proxy -> proxy.disconnectAtVote(Fault.LOSE_RESPONSE));
        Future<?> operator = runInBackground(() -> {
            fenceVotes();
            decideAsOperator(0, waitForVote(0), false);
            proxies.forEach(RequestProxy::endFaults);
            return null;
        });
        assertXaError(XAException.XA_HEURMIX, () -> resource.commit(xid, true));
        operator.get();
    }

    @Test
    void operatorCommitBesideARefusedVoteIsAMixedOutcome() throws Exception {
        useFleet(LONG_TIMEOUT);
        runWork(xid, FleetFixture::putOnBoth);
        proxies.get(0).setFault(MultiplexRequest::hasRollback, Fault.DELAY_RESPONSE);
        proxies.get(1).setFault(RequestProxy::isVote, Fault.DELAY_REQUEST);
        Future<?> operator = runInBackground(() -> {
            XalogXid orderedXid = waitForVote(0);
            decideAsOperator(0, orderedXid, true);
            getStub(observers.get(1)).startRollback(orderedXid).response().get();
            proxies.get(1).endFaults();
            waitUntil("the owner has decided",
                    () -> !proxies.get(0).listRequests(request -> request.getRollback().getIsVerified()).isEmpty());
            proxies.get(0).endFaults();
            return null;
        });
        assertXaError(XAException.XA_HEURMIX, () -> resource.commit(xid, true));
        operator.get();
    }

    @Test
    void operatorRollbackBeforeTheLastVoteIsAMixedOutcome() throws Exception {
        useFleet(LONG_TIMEOUT);
        stopScans();
        runWork(xid, FleetFixture::putOnBoth);
        proxies.get(1).setFault(RequestProxy::isVote, Fault.DELAY_REQUEST);
        Future<?> operator = runInBackground(() -> {
            decideAsOperator(0, waitForVote(0), false);
            waitUntil("the last vote is delayed", () -> !proxies.get(1).listRequests(RequestProxy::isVote).isEmpty());
            Thread.sleep(500);
            proxies.get(1).endFaults();
            return null;
        });
        assertXaError(XAException.XA_HEURMIX, () -> resource.commit(xid, true));
        operator.get();
    }

    @Test
    void knownBugOperatorCommitOnASilentStoreIsNotReportedAsARollback() throws Exception {
        useFleet(LONG_TIMEOUT);
        runWork(xid, FleetFixture::putOnBoth);
        proxies.get(0).disconnectAtVote(Fault.LOSE_RESPONSE);
        proxies.get(1).setFault(MultiplexRequest::hasRollback, Fault.DELAY_REQUEST);
        Future<?> operator = runInBackground(() -> {
            decideAsOperator(0, waitForVote(0), true);
            proxies.get(1).endFaults();
            return null;
        });
        int errorCode = assertThrows(XAException.class, () -> resource.commit(xid, true)).errorCode;
        operator.get();
        KnownBugs.expectFailure("rollback-reported-beside-silent-operator-commit",
                () -> assertTrue(errorCode == XAException.XA_HEURMIX || errorCode == XAException.XAER_RMFAIL));
    }

    @Test
    void voteThatPrecedesTheConnectionToAStoreWithAnAcceptedLossIsResolved() throws Exception {
        useFleet(LONG_TIMEOUT);
        stopScans();
        // So that the vote is the branch's first request.
        DeferringManager manager = closeAfterTest(DeferringManager.startManager(directory, fleet.getClients()));
        killStore(1);
        nodes.get(1).acceptDataLoss();
        waitUntilConnected(observers.get(1));
        proxies.forEach(proxy -> proxy.disconnectAtVote(Fault.NONE));
        Retries.runTransaction(LONG_TIMEOUT, () -> {
            Xid attemptXid = manager.createXid();
            resource.start(attemptXid, XAResource.TMNOFLAGS);
            putOnBoth(getSession(0), getSession(1));
            resource.end(attemptXid, XAResource.TMSUCCESS);
            resource.commit(attemptXid, true);
        });
        startOtherFleet();
        assertFinalValue(VALUE);
    }

    @Test
    void resolverThatLacksAStoreDecidesNothing() throws Exception {
        useFleet(LONG_TIMEOUT);
        runWork(xid, FleetFixture::putOnBoth);
        proxies.forEach(proxy -> proxy.disconnectAtVote(Fault.NONE));
        resource.commit(xid, true);
        RequestProxy proxy = closeAfterTest(new RequestProxy(node.getEndpoint()));
        closeAfterTest(new XalogFleet(closeAfterTest(configureClient(proxy.getEndpoint()).build())));
        waitUntil("the resolver has tried twice", () -> proxy.listRequests(MultiplexRequest::hasGetBranch).size() > 1);
        assertEquals(List.of(), proxy.listRequests(request -> request.hasCommit() || request.hasRollback()));
        startOtherFleet();
        assertFinalValue(VALUE);
    }

    @Test
    void commitIsReleasedOnlyAfterEveryStoreHasAcknowledgedIt() throws Exception {
        useFleet(LONG_TIMEOUT);
        runWork(xid, FleetFixture::putOnBoth);
        proxies.get(1).disconnectAtVote(Fault.NONE);
        resource.commit(xid, true);
        Xid laterXid = createXid();
        runWork(laterXid, (first, second) -> first.put(OTHER_KEY, VALUE));
        resource.commit(laterXid, true);
        waitUntil("the later commit is released", () -> isReleased(0, getOrderedXid(1)));
        assertEquals(BranchState.BRANCH_STATE_COMMITTED,
                getStub(observers.get(0)).getBranch(getOrderedXid(0)).getState());
        proxies.get(1).endFaults();
        waitUntil("it is released", () -> isReleased(0, getOrderedXid(0)) && isReleased(1, getOrderedXid(0)));
        assertFinalValue(VALUE);
    }

    @Test
    void heuristicDecisionDoesNotKeepTheOutcomesOfLaterTransactions() throws Exception {
        useFleet(LONG_TIMEOUT);
        setOutcomeTimeout(SHORT_TIMEOUT);
        runWork(xid, FleetFixture::putOnBoth);
        proxies.get(0).disconnectAtVote(Fault.NONE);
        proxies.get(1).disconnectAtVote(Fault.LOSE_REQUEST);
        assertUnknownOutcome();
        decideAsOperator(0, waitForVote(0), false);
        Xid laterXid = createXid();
        runWork(laterXid, (first, second) -> first.put(OTHER_KEY, VALUE));
        resource.commit(laterXid, true);
        proxies.get(1).endFaults();
        waitUntil("the rollback is released on the other store", () -> isReleased(1, getOrderedXid(0)));
        proxies.get(0).endFaults();
        waitUntil("the later commit is released", () -> isReleased(0, getOrderedXid(1)));
    }

    @Test
    void closeFinishesRunningCommitsAndRollsBackLaterOnes() throws Exception {
        useFleet(LONG_TIMEOUT);
        Xid laterXid = createXid();
        runWork(laterXid, (first, second) -> first.put(OTHER_KEY, VALUE));
        runWork(xid, FleetFixture::putOnBoth);
        proxies.get(1).setFault(MultiplexRequest::hasCommit, Fault.DELAY_REQUEST);
        resource.commit(xid, true);
        XalogXid orderedXid = waitForVote(1);
        Future<?> closure = runInBackground(() -> {
            fleet.close();
            return null;
        });
        assertThrows(TimeoutException.class, () -> closure.get(1, TimeUnit.SECONDS));
        proxies.get(1).endFaults();
        closure.get();
        assertTrue(isReleased(0, orderedXid) && isReleased(1, orderedXid));
        assertFinalValue(VALUE);
        assertXaError(XAException.XA_RBROLLBACK, () -> resource.commit(laterXid, true));
        assertNull(fleet.getClients().get(0).get(OTHER_KEY));
    }

    @Test
    void commitDuringCloseDefersNoResponse() throws Exception {
        useFleet(LONG_TIMEOUT);
        runWork(xid, FleetFixture::putOnBoth);
        proxies.get(1).setFault(RequestProxy::isVote, Fault.DELAY_RESPONSE);
        Future<?> commit = runInBackground(() -> {
            resource.commit(xid, true);
            return null;
        });
        waitForVote(1);
        Future<?> closure = runInBackground(() -> {
            fleet.close();
            return null;
        });
        waitUntil("the fleet is closing", getCoordinator(fleet)::isClosed);
        proxies.get(1).endFaults();
        commit.get();
        closure.get();
        assertEquals(List.of(), proxies.get(1).listRequests(request -> request.getCommit().getDefersResponse()));
        assertFinalValue(VALUE);
    }

    @Test
    void closeWaitsForTheRollbackOfAVote() throws Exception {
        useFleet(LONG_TIMEOUT);
        stopScans();
        runWork(xid, FleetFixture::putOnBoth);
        proxies.get(0).setFault(RequestProxy::isVote, Fault.LOSE_REQUEST);
        proxies.get(1).setFault(MultiplexRequest::hasRollback, Fault.LOSE_REQUEST);
        assertXaError(XAException.XA_RBCOMMFAIL, () -> resource.commit(xid, true));
        waitForVote(1);
        Future<?> closure = runInBackground(() -> {
            fleet.close();
            return null;
        });
        assertThrows(TimeoutException.class, () -> closure.get(3, TimeUnit.SECONDS));
        proxies.get(1).endFaults();
        closure.get();
        assertEquals(List.of(), listInDoubtXids(1));
    }

    @Test
    void interruptionDoesNotEndACommit() throws Exception {
        useFleet(LONG_TIMEOUT);
        runWork(xid, FleetFixture::putOnBoth);
        Thread.currentThread().interrupt();
        resource.commit(xid, true);
        assertTrue(Thread.interrupted());
        assertFinalValue(VALUE);
    }

    @Test
    void twoClientsOfOneStoreAreRefused() throws Exception {
        assertThrows(IllegalArgumentException.class, () -> new XalogFleet(client, observers.get(0)));
        assertThrows(IllegalArgumentException.class, () -> new XalogFleet());
        assertThrows(IllegalArgumentException.class, () -> startOtherFleet().createSession().getSession(client));
    }

    private Void incrementAll() throws XAException {
        FleetSession booking = fleet.createSession();
        Xid branchXid = createXid();
        booking.getXAResource().start(branchXid, XAResource.TMNOFLAGS);
        try {
            fleet.getClients().forEach(store -> booking.getSession(store).increment(KEY, 1));
        } catch (XalogException exception) {
            booking.getXAResource().rollback(branchXid);
            throw exception;
        }
        booking.getXAResource().end(branchXid, XAResource.TMSUCCESS);
        booking.getXAResource().commit(branchXid, true);
        return null;
    }

    @Test
    void bookingIsRetriedUnderANewSeriesOnceANodeRefusesTheStartTime() throws Exception {
        RequestProxy proxy = closeAfterTest(
                new RequestProxy(startNode("short-retention", "--ordered-id-retention=20s").getEndpoint()));
        List<XalogClient> clients = List.of(client, closeAfterTest(configureClient(proxy.getEndpoint()).build()));
        // A first connection would also start a new series.
        clients.forEach(XalogClient::getStoreId);
        fleet = closeAfterTest(new XalogFleet(clients));
        AtomicInteger commitCount = new AtomicInteger();
        waitUntil("the node has seen a second series", () -> {
            Retries.callTransaction(LONG_TIMEOUT, this::incrementAll);
            commitCount.incrementAndGet();
            return proxy.listRequests(MultiplexRequest::hasExecute).stream()
                    .map(request -> request.getExecute().getXid().getGlobalTransactionId().substring(0, Long.BYTES))
                    .distinct().count() > 1;
        });
        assertEquals(commitCount.get(), ByteBuffer.wrap(fleet.getClients().get(1).get(KEY)).getLong());
    }

    @Test
    void everyRetriedBookingCommitsExactlyOnceThroughFailovers() throws Exception {
        XalogGroup group = closeAfterTest(new XalogGroup(directory.resolve("group")));
        XalogClient groupClient = closeAfterTest(XalogClient.newBuilder(group.getEndpoint()).build());
        fleet = closeAfterTest(new XalogFleet(groupClient, client));
        long commitCount = group.runThroughFailovers(() -> Retries.callTransaction(LONG_TIMEOUT, this::incrementAll));
        fleet.close();
        for (XalogClient store : fleet.getClients()) {
            assertEquals(commitCount, ByteBuffer.wrap(store.get(KEY)).getLong());
        }
    }
}
