package io.xalog.client;

import static io.xalog.testing.Polling.waitUntil;
import static javax.transaction.xa.XAResource.TMENDRSCAN;
import static javax.transaction.xa.XAResource.TMFAIL;
import static javax.transaction.xa.XAResource.TMJOIN;
import static javax.transaction.xa.XAResource.TMNOFLAGS;
import static javax.transaction.xa.XAResource.TMRESUME;
import static javax.transaction.xa.XAResource.TMSTARTRSCAN;
import static javax.transaction.xa.XAResource.TMSUCCESS;
import static javax.transaction.xa.XAResource.TMSUSPEND;
import static javax.transaction.xa.XAResource.XA_OK;
import static javax.transaction.xa.XAResource.XA_RDONLY;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.testing.XalogNode;
import io.xalog.v1.BranchState;
import io.xalog.v1.ErrorCode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives the XAResource as a transaction manager would, without faults. */
class XaProtocolTest extends NodeFixture {
    /** An XID of another implementation, which need not be valid. */
    private record ForeignXid(int getFormatId, byte[] getGlobalTransactionId, byte[] getBranchQualifier)
            implements Xid {
    }

    @Test
    void writeAfterAFailedEnlistmentDoesNotReachThePreviousBranch() throws Exception {
        resource.start(xid, TMNOFLAGS);
        assertXaError(XAException.XAER_PROTO, () -> resource.start(createXid(), TMNOFLAGS));
        assertError(ErrorCode.ERROR_CODE_ALREADY_DECIDED, () -> session.put(KEY, VALUE));
        assertXaError(XAException.XA_RBOTHER, () -> resource.end(xid, TMSUCCESS));
    }

    @Test
    void preparedBranchIsListedAndInvisibleUntilCommitted() throws Exception {
        preparePut();
        assertEquals(XA_OK, resource.prepare(xid));
        assertEquals(List.of(xid), recoverXids(resource));
        XalogException conflict = assertError(ErrorCode.ERROR_CODE_LOCK_CONFLICT, () -> client.get(KEY));
        assertEquals(xid.message(), conflict.getError().getBlockingXid());
        resource.commit(xid, false);
        assertArrayEquals(VALUE, client.get(KEY));
        assertEquals(List.of(), recoverXids(resource));
    }

    @Test
    void repeatedCommitSucceedsAndContraryRollbackIsReported() throws Exception {
        preparePut();
        resource.commit(xid, false);
        resource.commit(xid, false);
        assertXaError(XAException.XA_HEURCOM, () -> resource.rollback(xid));
        assertArrayEquals(VALUE, client.get(KEY));
    }

    @Test
    void repeatedRollbackSucceedsAndContraryCommitIsReported() throws Exception {
        preparePut();
        resource.rollback(xid);
        resource.rollback(xid);
        assertXaError(XAException.XA_HEURRB, () -> resource.commit(xid, false));
        assertXaError(XAException.XA_RBROLLBACK, () -> resource.prepare(xid));
        assertNull(client.get(KEY));
    }

    @Test
    void onePhaseCommitIsRepeatable() throws Exception {
        runBranch(xid, branch -> branch.add(KEY, 3));
        resource.commit(xid, true);
        resource.commit(xid, true);
        assertEquals(3, ByteBuffer.wrap(client.get(KEY)).getLong());
    }

    @Test
    void branchWithoutWritesVotesReadOnlyAndFreesItsLocks() throws Exception {
        runBranch(xid, branch -> branch.get(KEY));
        assertError(ErrorCode.ERROR_CODE_LOCK_CONFLICT, () -> commitPut(KEY, VALUE));
        assertEquals(XA_RDONLY, resource.prepare(xid));
        commitPut(KEY, VALUE);
        assertEquals(List.of(), recoverXids(resource));
        resource.commit(xid, false);
        resource.rollback(xid);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void operationAfterASiblingsReadOnlyVoteIsRefused(boolean hasEqualXid) throws Exception {
        runBranch(xid, branch -> branch.get(KEY));
        assertEquals(XA_RDONLY, resource.prepare(xid));
        session = createClient(startNode("second")).createSession();
        resource = session.getXAResource();
        Xid sibling = hasEqualXid ? xid : createSiblingXid();
        String message = assertThrows(IllegalStateException.class,
                () -> runBranch(sibling, branch -> branch.put(OTHER_KEY, VALUE))).getMessage();
        assertTrue(message.contains("has voted read-only"), message);
    }

    @Test
    void xidsOfAClosedClientsReadOnlyVotesCanBeReusedOnAnotherStore() throws Exception {
        List<Xid> xids = List.of(xid, createSiblingXid());
        for (XalogNode target : List.of(node, startNode("second"))) {
            useClient(configureClient(target.getEndpoint()));
            waitUntilConnected(client);
            for (Xid branchXid : xids) {
                runBranch(branchXid, branch -> branch.get(KEY));
            }
            for (Xid branchXid : xids) {
                assertEquals(XA_RDONLY, resource.prepare(branchXid));
            }
            client.close();
        }
    }

    private Xid createSiblingXid() {
        return new XalogXid(xid.getFormatId(), xid.getGlobalTransactionId(), encode("sibling"));
    }

    @Test
    void emptyBranchNeedsNoNode() throws Exception {
        node.kill();
        runBranch(xid, branch -> { });
        assertEquals(XA_RDONLY, resource.prepare(xid));
        runBranch(xid, branch -> { });
        resource.commit(xid, true);
        runBranch(xid, branch -> { });
        resource.rollback(xid);
    }

    @Test
    void sessionsOfTwoClientsJoinOneBranch() throws Exception {
        XalogSession other = createClient(node).createSession();
        assertTrue(resource.isSameRM(other.getXAResource()));
        resource.start(xid, TMNOFLAGS);
        other.getXAResource().start(xid, TMJOIN);
        assertEquals(1, session.add(KEY, 1));
        assertEquals(2, other.add(KEY, 1));
        resource.end(xid, TMSUCCESS);
        assertXaError(XAException.XAER_PROTO, () -> resource.prepare(xid));
        other.getXAResource().end(xid, TMSUCCESS);
        assertEquals(XA_OK, resource.prepare(xid));
        other.getXAResource().commit(xid, false);
        assertEquals(2, ByteBuffer.wrap(client.get(KEY)).getLong());
    }

    @Test
    void isSameRmRequiresOneEndpointAndNoConflictingStoreIds() throws Exception {
        XalogClient otherNodeClient = createClient(startNode("second"));
        assertFalse(resource.isSameRM(otherNodeClient.createSession().getXAResource()));
        assertFalse(resource.isSameRM(null));
        String storeId = client.getStoreId();
        useClient(configureClient(node.getEndpoint()).setStoreId(storeId));
        XAResource pinned = resource;
        useClient(configureClient(node.getEndpoint()).setStoreId(storeId));
        assertTrue(pinned.isSameRM(resource));
        useClient(configureClient(startNode("mistyped").getEndpoint()).setStoreId(storeId));
        assertFalse(pinned.isSameRM(resource));
        useClient(configureClient(node.getEndpoint()).setStoreId(otherNodeClient.getStoreId()));
        assertFalse(pinned.isSameRM(resource));
    }

    @Test
    void suspendedBranchLeavesTheSessionFreeForAnother() throws Exception {
        resource.start(xid, TMNOFLAGS);
        session.put(KEY, VALUE);
        resource.end(xid, TMSUSPEND);
        assertThrows(IllegalStateException.class, () -> session.get(KEY));
        assertXaError(XAException.XAER_PROTO, () -> resource.prepare(xid));
        Xid innerXid = createXid();
        runBranch(innerXid, branch -> branch.put(OTHER_KEY, VALUE));
        resource.commit(innerXid, true);
        resource.start(xid, TMRESUME);
        assertArrayEquals(VALUE, session.get(KEY));
        resource.end(xid, TMSUSPEND);
        resource.end(xid, TMSUCCESS);
        resource.rollback(xid);
        assertNull(client.get(KEY));
        assertArrayEquals(VALUE, client.get(OTHER_KEY));
    }

    @Test
    void callsOutOfOrderAreRefusedWithoutEffect() throws Exception {
        assertXaError(XAException.XAER_NOTA, () -> resource.start(xid, TMJOIN));
        assertXaError(XAException.XAER_NOTA, () -> resource.end(xid, TMSUCCESS));
        assertXaError(XAException.XAER_NOTA, () -> resource.prepare(xid));
        assertXaError(XAException.XAER_NOTA, () -> resource.commit(xid, false));
        assertXaError(XAException.XAER_NOTA, () -> resource.commit(xid, true));
        assertXaError(XAException.XAER_NOTA, () -> resource.rollback(createXid()));
        resource.start(xid, TMNOFLAGS);
        session.put(KEY, VALUE);
        assertXaError(XAException.XAER_PROTO, () -> resource.start(createXid(), TMNOFLAGS));
        assertXaError(XAException.XAER_PROTO, () -> resource.commit(xid, true));
        resource.end(xid, TMSUCCESS);
        assertXaError(XAException.XAER_PROTO, () -> resource.end(xid, TMSUCCESS));
        assertXaError(XAException.XAER_PROTO, () -> resource.start(xid, TMRESUME));
        assertXaError(XAException.XAER_DUPID, () -> resource.start(xid, TMNOFLAGS));
        assertXaError(XAException.XAER_PROTO, () -> resource.commit(xid, false));
        assertEquals(XA_OK, resource.prepare(xid));
        assertXaError(XAException.XAER_PROTO, () -> resource.start(xid, TMJOIN));
        assertXaError(XAException.XAER_PROTO, () -> resource.commit(xid, true));
        assertXaError(XAException.XAER_PROTO, () -> resource.forget(xid));
        resource.commit(xid, false);
        assertArrayEquals(VALUE, client.get(KEY));
    }

    @Test
    void invalidArgumentsAreRefused() {
        byte[] part = {1};
        assertXaError(XAException.XAER_INVAL, () -> resource.start(null, TMNOFLAGS));
        assertXaError(XAException.XAER_INVAL, () -> resource.start(new ForeignXid(-1, part, part), TMNOFLAGS));
        assertXaError(XAException.XAER_INVAL, () -> resource.start(new ForeignXid(1, new byte[65], part), TMNOFLAGS));
        assertXaError(XAException.XAER_INVAL, () -> resource.start(new ForeignXid(1, part, new byte[65]), TMNOFLAGS));
        assertXaError(XAException.XAER_INVAL, () -> resource.start(xid, TMJOIN | TMRESUME));
        assertXaError(XAException.XAER_INVAL, () -> resource.end(xid, TMNOFLAGS));
        assertXaError(XAException.XAER_INVAL, () -> resource.recover(TMJOIN));
        assertXaError(XAException.XAER_INVAL, () -> resource.setTransactionTimeout(-1));
    }

    @Test
    void swallowedFailureMakesTheBranchRollbackOnly() throws Exception {
        preparePut();
        Xid loserXid = createXid();
        resource.start(loserXid, TMNOFLAGS);
        session.put(OTHER_KEY, VALUE);
        assertError(ErrorCode.ERROR_CODE_LOCK_CONFLICT, () -> session.put(KEY, VALUE));
        assertTrue(assertError(ErrorCode.ERROR_CODE_ALREADY_DECIDED, () -> session.get(OTHER_KEY)).isRetryable());
        assertXaError(XAException.XA_RBDEADLOCK, () -> resource.end(loserXid, TMSUCCESS));
        assertXaError(XAException.XA_RBDEADLOCK, () -> resource.start(loserXid, TMJOIN));
        assertXaError(XAException.XA_RBDEADLOCK, () -> resource.prepare(loserXid));
        assertNull(client.get(OTHER_KEY));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void branchEndedWithTmFailIsRolledBackByItsCompletion(boolean onePhase) throws Exception {
        resource.start(xid, TMNOFLAGS);
        session.put(KEY, VALUE);
        resource.end(xid, TMFAIL);
        assertXaError(XAException.XA_RBROLLBACK, () -> completeBranch(onePhase));
        assertNull(client.get(KEY));
    }

    @Test
    void reusedXidCannotRollBackTheBranchThatOwnsIt() throws Exception {
        preparePut();
        client.close();
        useClient(configureClient(node.getEndpoint()));
        resource.start(xid, TMNOFLAGS);
        assertError(ErrorCode.ERROR_CODE_DUPLICATE_XID, () -> session.put(OTHER_KEY, VALUE));
        resource.end(xid, TMFAIL);
        resource.rollback(xid);
        resource.commit(xid, false);
        assertArrayEquals(VALUE, client.get(KEY));
    }

    @Test
    void timeoutRollsBackAnActiveBranchOnTheNode() throws Exception {
        assertEquals(60, resource.getTransactionTimeout());
        assertTrue(resource.setTransactionTimeout(10));
        assertEquals(10, resource.getTransactionTimeout());
        client.getStoreId();
        runBranch(xid, branch -> branch.put(KEY, VALUE));
        assertNull(closeAfterTest(configureClient(node.getEndpoint()).setLockTimeout(Duration.ofSeconds(30)).build())
                .get(KEY));
        assertXaError(XAException.XA_RBTIMEOUT, () -> resource.prepare(xid));
        resource.setTransactionTimeout(0);
        assertEquals(60, resource.getTransactionTimeout());
    }

    @Test
    void timeoutDoesNotApplyToAPreparedBranch() throws Exception {
        resource.setTransactionTimeout(15);
        client.getStoreId();
        preparePut();
        XalogXid laterXid = createXid();
        runBranch(laterXid, branch -> branch.put(OTHER_KEY, VALUE));
        waitUntil("a later branch times out",
                () -> getStub(client).getBranch(laterXid).getState() != BranchState.BRANCH_STATE_ACTIVE);
        assertXaError(XAException.XA_RBTIMEOUT, () -> resource.prepare(laterXid));
        assertEquals(XA_OK, resource.prepare(xid));
        resource.commit(xid, false);
        assertArrayEquals(VALUE, client.get(KEY));
    }

    @Test
    void rollbackFromAnotherThreadCancelsALockWait() throws Exception {
        preparePut();
        useClient(configureClient(node.getEndpoint()).setLockTimeout(Duration.ofMinutes(10)));
        Xid waiterXid = createXid();
        resource.start(waiterXid, TMNOFLAGS);
        Future<XalogException> waiter =
                runInBackground(() -> assertThrows(XalogException.class, () -> session.get(KEY)));
        waitUntil("the node has the waiting branch",
                () ->
                getStub(client).getBranch(XalogXid.copyOf(waiterXid)).getState() == BranchState.BRANCH_STATE_ACTIVE);
        resource.rollback(waiterXid);
        assertEquals(BranchState.BRANCH_STATE_ROLLED_BACK, waiter.get().getError().getState());
        runBranch(createXid(), branch -> branch.put(OTHER_KEY, VALUE));
    }

    @Test
    void startOfScanReturnsEveryPage() throws Exception {
        Set<Xid> expectedXids = ConcurrentHashMap.newKeySet();
        Callable<Void> prepareBranches = () -> {
            XalogSession threadSession = client.createSession();
            for (int index = 0; index < 55; index++) {
                Xid branchXid = createXid();
                threadSession.getXAResource().start(branchXid, TMNOFLAGS);
                threadSession.put(branchXid.getGlobalTransactionId(), VALUE);
                threadSession.getXAResource().end(branchXid, TMSUCCESS);
                threadSession.getXAResource().prepare(branchXid);
                expectedXids.add(branchXid);
            }
            return null;
        };
        for (Future<Void> thread : Stream.generate(() -> runInBackground(prepareBranches)).limit(40).toList()) {
            thread.get();
        }
        node.restart();
        useClient(configureClient(node.getEndpoint()));
        assertEquals(expectedXids, Set.of(resource.recover(TMSTARTRSCAN)));
        assertEquals(0, resource.recover(TMNOFLAGS).length);
        assertEquals(0, resource.recover(TMENDRSCAN).length);
    }

    @ParameterizedTest
    @ValueSource(strings = {"commit", "rollback"})
    void operatorDecisionIsReportedUntilForgotten(String decision) throws Exception {
        boolean isCommit = decision.equals("commit");
        int expectedCode = isCommit ? XAException.XA_HEURCOM : XAException.XA_HEURRB;
        preparePut();
        node.decideHeuristically(decision, xid.toString());
        node.restart();
        useClient(configureClient(node.getEndpoint()));
        assertXaError(expectedCode, () -> resource.commit(xid, false));
        assertXaError(expectedCode, () -> resource.rollback(xid));
        assertEquals(List.of(xid), recoverXids(resource));
        resource.forget(xid);
        resource.forget(xid);
        assertEquals(List.of(), recoverXids(resource));
        assertArrayEquals(isCommit ? VALUE : null, client.get(KEY));
    }
}
