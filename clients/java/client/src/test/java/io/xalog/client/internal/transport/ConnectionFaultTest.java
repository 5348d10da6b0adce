package io.xalog.client.internal.transport;

import static io.xalog.testing.Polling.waitUntil;
import static javax.transaction.xa.XAResource.TMNOFLAGS;
import static javax.transaction.xa.XAResource.TMSTARTRSCAN;
import static javax.transaction.xa.XAResource.TMSUCCESS;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.FaultProxy;
import io.xalog.client.NodeFixture;
import io.xalog.client.OutcomeUnknownException;
import io.xalog.client.Retries;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogXid;
import io.xalog.testing.ChildProcess;
import io.xalog.v1.BranchState;
import io.xalog.v1.ErrorCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Crashes, lost messages and replaced disks. */
class ConnectionFaultTest extends NodeFixture {
    /** For the tests that wait it out, and also need answers within it on a loaded machine. */
    private static final Duration EXPIRING_TIMEOUT = Duration.ofSeconds(20);

    private FaultProxy useProxy(Duration requestTimeout) throws IOException {
        client.getStoreId();
        FaultProxy proxy = closeAfterTest(new FaultProxy(node.getEndpoint()));
        useClient(configureClient(proxy.getEndpoint()).setRequestTimeout(requestTimeout));
        return proxy;
    }

    /** Closes the proxy's connections once the node has the branch in expectedState. */
    private Future<Void> disconnectInState(FaultProxy proxy, XalogXid branchXid, BranchState expectedState) {
        XalogClient observer = createClient(node);
        return runInBackground(() -> {
            waitUntil("the branch is " + expectedState,
                    () -> getStub(observer).getBranch(branchXid).getState() == expectedState);
            proxy.closeConnections();
            return null;
        });
    }

    /** The client learns of a restart asynchronously, and fails a request that it sends in between. */
    private void restartNode() throws Exception {
        killNode();
        node.start();
    }

    private void killNode() {
        node.kill();
        assertTrue(assertError(ErrorCode.ERROR_CODE_UNAVAILABLE, client::getStoreId).isRetryable());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void branchThatWasActiveInACrashCannotContinue(boolean onePhase) throws Exception {
        runBranch(xid, branch -> {
            branch.put(KEY, VALUE);
            branch.getForUpdate(OTHER_KEY);
            branch.put(OTHER_KEY, VALUE);
        });
        restartNode();
        assertXaError(XAException.XA_RBROLLBACK, () -> completeBranch(onePhase));
        assertEquals(List.of(), client.scan(new byte[0], new byte[0]));
    }

    @Test
    void readerThatLostItsLocksInACrashDoesNotVoteReadOnly() throws Exception {
        runBranch(xid, branch -> branch.get(KEY));
        restartNode();
        assertXaError(XAException.XA_RBROLLBACK, () -> resource.prepare(xid));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostConnectionFreesTheKeysOfAnActiveBranch(boolean isSilent) throws Exception {
        FaultProxy proxy = useProxy(Duration.ofMinutes(1));
        resource.setTransactionTimeout(600);
        resource.start(xid, TMNOFLAGS);
        session.put(KEY, VALUE);
        if (isSilent) {
            proxy.discardRequests();
        } else {
            proxy.closeConnections();
        }
        XalogClient observer =
                closeAfterTest(configureClient(node.getEndpoint()).setLockTimeout(Duration.ofSeconds(30)).build());
        assertNull(observer.get(KEY));
        proxy.closeConnections();
        waitUntilConnected(client);
        assertTrue(assertError(ErrorCode.ERROR_CODE_ALREADY_DECIDED, () -> session.get(KEY)).isRetryable());
    }

    @Test
    void commitWaitsForARestart() throws Exception {
        preparePut();
        killNode();
        Future<Void> commit = runInBackground(() -> {
            resource.commit(xid, false);
            return null;
        });
        node.start();
        commit.get();
        assertArrayEquals(VALUE, client.get(KEY));
    }

    @Test
    void decisionThatAClosedClientDidNotDeliverCanBeRetried() throws Exception {
        preparePut();
        // A commit uses the client that started the branch, while that client is open.
        client.close();
        node.kill();
        useClient(configureClient(node.getEndpoint()).setRequestTimeout(Duration.ofMillis(200)));
        assertXaError(XAException.XAER_RMFAIL, () -> resource.commit(xid, false));
        client.close();
        node.start();
        useClient(configureClient(node.getEndpoint()));
        assertEquals(List.of(xid), recoverXids(resource));
        resource.commit(xid, false);
        assertArrayEquals(VALUE, client.get(KEY));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void decisionForAnUnreachableNodeIsDeliveredWhenItReturns(boolean commits) throws Exception {
        preparePut();
        node.kill();
        useClient(configureClient(node.getEndpoint()).setRequestTimeout(Duration.ofSeconds(1)));
        assertXaError(XAException.XAER_RMFAIL,
                commits ? () -> resource.commit(xid, false) : () -> resource.rollback(xid));
        assertXaError(XAException.XAER_RMFAIL, () -> resource.forget(xid));
        assertXaError(XAException.XAER_RMFAIL, () -> resource.recover(TMSTARTRSCAN));
        node.start();
        XalogClient observer = createClient(node);
        waitUntil("no branch is in doubt", () -> recoverXids(observer.createSession().getXAResource()).isEmpty());
        assertArrayEquals(commits ? VALUE : null, observer.get(KEY));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void completionThatWasNeverSentIsACertainRollback(boolean onePhase) throws Exception {
        runBranch(xid, branch -> branch.put(KEY, VALUE));
        killNode();
        assertXaError(XAException.XA_RBCOMMFAIL, () -> completeBranch(onePhase));
    }

    @Test
    void unansweredOperationMakesTheBranchRollbackOnly() throws Exception {
        FaultProxy proxy = useProxy(Duration.ofMinutes(1));
        client.getStoreId();
        resource.start(xid, TMNOFLAGS);
        proxy.discardResponses();
        Future<Void> fault = disconnectInState(proxy, xid, BranchState.BRANCH_STATE_ACTIVE);
        assertError(ErrorCode.ERROR_CODE_UNAVAILABLE, () -> session.put(KEY, VALUE));
        fault.get();
        assertError(ErrorCode.ERROR_CODE_ALREADY_DECIDED, () -> session.put(OTHER_KEY, VALUE));
        assertXaError(XAException.XA_RBCOMMFAIL, () -> resource.end(xid, TMSUCCESS));
        assertXaError(XAException.XA_RBCOMMFAIL, () -> resource.prepare(xid));
        assertNull(client.get(KEY));
    }

    @Test
    void lostVoteIsRolledBackBeforeItIsReportedAsRolledBack() throws Exception {
        FaultProxy proxy = useProxy(Duration.ofMinutes(1));
        runBranch(xid, branch -> branch.put(KEY, VALUE));
        proxy.discardResponses();
        Future<Void> fault = disconnectInState(proxy, xid, BranchState.BRANCH_STATE_PREPARED);
        assertXaError(XAException.XA_RBCOMMFAIL, () -> resource.prepare(xid));
        fault.get();
        assertEquals(List.of(), recoverXids(resource));
        assertNull(client.get(KEY));
    }

    @Test
    void lostVoteOfAnUnreachableNodeIsNotReportedAsRolledBack() throws Exception {
        FaultProxy proxy = useProxy(Duration.ofMinutes(1));
        runBranch(xid, branch -> branch.put(KEY, VALUE));
        proxy.discardResponses();
        proxy.setRefusesConnections(true);
        Future<Void> fault = disconnectInState(proxy, xid, BranchState.BRANCH_STATE_PREPARED);
        assertXaError(XAException.XAER_RMFAIL, () -> resource.prepare(xid));
        fault.get();
        proxy.setRefusesConnections(false);
        resource.rollback(xid);
        assertNull(client.get(KEY));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostCommitResponseIsResolvedAsCommitted(boolean onePhase) throws Exception {
        FaultProxy proxy = useProxy(Duration.ofMinutes(1));
        runBranch(xid, branch -> branch.add(KEY, 1));
        if (!onePhase) {
            resource.prepare(xid);
        }
        proxy.discardResponses();
        Future<Void> fault = disconnectInState(proxy, xid, BranchState.BRANCH_STATE_COMMITTED);
        resource.commit(xid, onePhase);
        fault.get();
        assertEquals(1, ByteBuffer.wrap(client.get(KEY)).getLong());
    }

    /** The connection stays open, so the client must also notice that it is silent and replace it. */
    @Test
    void lostOnePhaseRequestIsResolvedAsRolledBack() throws Exception {
        FaultProxy proxy = useProxy(EXPIRING_TIMEOUT);
        runBranch(xid, branch -> branch.put(KEY, VALUE));
        proxy.discardRequests();
        assertXaError(XAException.XA_RBCOMMFAIL, () -> resource.commit(xid, true));
        assertNull(client.get(KEY));
    }

    @Test
    void unresolvedOnePhaseCommitIsNotReportedAsRolledBack() throws Exception {
        FaultProxy proxy = useProxy(EXPIRING_TIMEOUT);
        runBranch(xid, branch -> branch.put(KEY, VALUE));
        proxy.discardResponses();
        proxy.setRefusesConnections(true);
        Future<Void> fault = disconnectInState(proxy, xid, BranchState.BRANCH_STATE_COMMITTED);
        XAException error = assertThrows(XAException.class, () -> resource.commit(xid, true));
        fault.get();
        assertEquals(XAException.XAER_RMFAIL, error.errorCode);
        OutcomeUnknownException cause = assertInstanceOf(OutcomeUnknownException.class, error.getCause());
        assertFalse(cause.isRetryable());
        proxy.setRefusesConnections(false);
        assertTrue(client.resolveOutcome(cause.getXid()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyDiskNeverAnswersForTheOldStore(boolean isPinned) throws Exception {
        String storeId = client.getStoreId();
        preparePut();
        killNode();
        Files.move(node.getDataDirectory(), directory.resolve("removed"));
        node.createStore();
        node.start();
        if (isPinned) {
            useClient(configureClient(node.getEndpoint()).setStoreId(storeId));
        }
        assertError(ErrorCode.ERROR_CODE_STALE_STORE, () -> client.get(KEY));
        assertXaError(XAException.XAER_RMFAIL, () -> resource.recover(TMSTARTRSCAN));
        assertXaError(XAException.XAER_RMFAIL, () -> resource.commit(xid, false));
        assertNotEquals(storeId, createClient(node).getStoreId());
    }

    @Test
    void oldCopyOfTheDiskIsDetected() throws Exception {
        Path copy = directory.resolve("copy");
        commitPut(OTHER_KEY, VALUE);
        node.getProcess().sendSignal("STOP");
        ChildProcess.runCommand(List.of("cp", "-a", node.getDataDirectory().toString(), copy.toString()),
                directory.resolve("cp.log"));
        node.getProcess().sendSignal("CONT");
        preparePut();
        killNode();
        Files.move(node.getDataDirectory(), directory.resolve("removed"));
        Files.move(copy, node.getDataDirectory());
        node.start();
        assertXaError(XAException.XAER_RMFAIL, () -> resource.commit(xid, false));
        assertError(ErrorCode.ERROR_CODE_STALE_STORE, () -> client.get(KEY));
    }

    /** Atomikos makes that call. */
    @Test
    void rollbackAfterARefusedVoteNeedsNoNode() throws Exception {
        runBranch(xid, branch -> branch.put(KEY, VALUE));
        killNode();
        assertXaError(XAException.XA_RBCOMMFAIL, () -> resource.prepare(xid));
        resource.rollback(xid);
    }

    /** The proxy hides the first branch from the second start, as another JVM would. */
    @Test
    void rollbackOfADuplicateXidLeavesTheOriginalBranch() throws Exception {
        preparePut();
        XAResource original = resource;
        useProxy(Duration.ofMinutes(1));
        resource.start(xid, TMNOFLAGS);
        assertError(ErrorCode.ERROR_CODE_DUPLICATE_XID, () -> session.put(OTHER_KEY, VALUE));
        assertXaError(XAException.XA_RBPROTO, () -> resource.end(xid, XAResource.TMSUCCESS));
        assertXaError(XAException.XA_RBPROTO, () -> resource.prepare(xid));
        resource.rollback(xid);
        original.commit(xid, false);
        assertArrayEquals(VALUE, client.get(KEY));
    }

    @Test
    void decisionThatAnotherStoreRefusedIsDeliveredToTheRightOne() throws Exception {
        preparePut();
        killNode();
        Files.move(node.getDataDirectory(), directory.resolve("original"));
        node.createStore();
        node.start();
        assertXaError(XAException.XAER_RMFAIL, () -> resource.commit(xid, false));
        node.kill();
        Files.move(node.getDataDirectory(), directory.resolve("foreign"));
        Files.move(directory.resolve("original"), node.getDataDirectory());
        node.start();
        XalogClient observer = createClient(node);
        waitUntil("no branch is in doubt", () -> recoverXids(observer.createSession().getXAResource()).isEmpty());
        assertArrayEquals(VALUE, observer.get(KEY));
    }

    @Test
    void expiredCommitIsNotReportedAsRolledBack() throws Exception {
        node = startNode("expiring", "--outcome-retention", "2s");
        useClient(configureClient(node.getEndpoint()));
        runBranch(xid, branch -> branch.put(KEY, VALUE));
        resource.commit(xid, true);
        waitUntil("the outcome expires",
                () -> getStub(client).getBranch(xid).getState() == BranchState.BRANCH_STATE_UNSPECIFIED);
        for (int callCount = 0; callCount < 2; callCount++) {
            assertThrows(OutcomeUnknownException.class, () -> client.resolveOutcome(xid));
        }
    }

    /** The node never learns of the branch, whose only request is its commit. */
    @Test
    void lostCommitThatIsYoungerThanTheRetentionIsResolvedAsRolledBack() throws Exception {
        node = startNode("expiring", "--outcome-retention", "1h");
        FaultProxy proxy = useProxy(Duration.ofSeconds(4));
        waitUntilConnected(client);
        proxy.discardRequests();
        proxy.setRefusesConnections(true);
        OutcomeUnknownException failure = assertThrows(OutcomeUnknownException.class, () -> commitPut(KEY, VALUE));
        assertFalse(createClient(node).resolveOutcome(failure.getXid()));
    }

    @Test
    void commitIsUnknownIfTheClientClosesMeanwhile() throws Exception {
        FaultProxy proxy = useProxy(Duration.ofMinutes(1));
        client.getStoreId();
        proxy.discardResponses();
        Future<OutcomeUnknownException> commit =
                runInBackground(() -> assertThrows(OutcomeUnknownException.class, () -> commitPut(KEY, VALUE)));
        XalogClient observer = closeAfterTest(XalogClient.newBuilder(node.getEndpoint()).build());
        waitUntil("the commit takes effect",
                () -> Retries.callTransaction(Duration.ofMinutes(1), () -> observer.get(KEY)) != null);
        client.close();
        assertTrue(observer.resolveOutcome(commit.get().getXid()));
    }

    /** The node's ping waits in the proxy for over 3 s, and the response is smaller than half of the window. */
    @Test
    void branchSurvivesALargeResponseOnASlowLink() throws Exception {
        commitPut(KEY, new byte[3_900_000]);
        FaultProxy proxy = closeAfterTest(new FaultProxy(node.getEndpoint()));
        proxy.enableReadAhead();
        proxy.setNanosPerByte(1000);
        useClient(configureClient(proxy.getEndpoint()));
        commitLocally(transaction -> {
            transaction.get(KEY);
            transaction.put(OTHER_KEY, VALUE);
        });
    }

    /** Only a stream tells the client that its store is moving to another address. */
    @Test
    void clientWithoutARequestReconnects() throws Exception {
        FaultProxy proxy = useProxy(Duration.ofMinutes(1));
        client.getStoreId();
        MultiplexStream firstStream = getStub(client).findOpenStream();
        proxy.closeConnections();
        waitUntil("another stream is open", () -> firstStream.isClosed() && getStub(client).findOpenStream() != null);
    }
}
