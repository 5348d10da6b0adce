package io.xalog.client;

import static io.xalog.client.InternalAccess.getStore;
import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.RequestProxy.Fault;
import io.xalog.client.internal.branch.FleetBranch;
import io.xalog.client.internal.recovery.RegisteredStores;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.MultiplexRequest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A fleet's resource under the calls of a manager that has other resources too. */
class FleetTwoPhaseTest extends FleetFixture {
    @BeforeEach
    void startFleet() throws Exception {
        useFleet(Duration.ofSeconds(3));
    }

    private void prepareOnBoth() throws XAException {
        runWork(xid, FleetFixture::putOnBoth);
        assertEquals(XAResource.XA_OK, resource.prepare(xid));
    }

    private void decideBranch(boolean isCommit) throws XAException {
        if (isCommit) {
            resource.commit(xid, false);
        } else {
            resource.rollback(xid);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void votesHaveTheManagersXidAndNoResolverDecidesThem(boolean isCommit) throws Exception {
        prepareOnBoth();
        assertEquals(XAResource.XA_OK, resource.prepare(xid));
        assertXaError(XAException.XAER_PROTO, () -> resource.commit(xid, true));
        // Six intervals are longer than the takeover timeout.
        int scanCount = proxies.get(0).listRequests(MultiplexRequest::hasRecover).size() + 7;
        waitUntil("a resolver could have acted",
                () -> proxies.get(0).listRequests(MultiplexRequest::hasRecover).size() >= scanCount);
        nodes.get(1).restart();
        waitUntilConnected(observers.get(1));
        assertEquals(List.of(List.of(xid), List.of(xid)), List.of(listInDoubtXids(0), listInDoubtXids(1)));
        decideBranch(isCommit);
        assertFinalValue(isCommit ? VALUE : null);
        // The release of the ordered ID leaves the outcome.
        fleet.close();
        decideBranch(isCommit);
        assertXaError(isCommit ? XAException.XA_HEURCOM : XAException.XA_HEURRB, () -> decideBranch(!isCommit));
    }

    @Test
    void voteIsReadOnlyOnlyIfEveryStoresIs() throws Exception {
        Xid readerXid = createXid();
        runWork(readerXid, (first, second) -> assertArrayEquals(first.get(KEY), second.get(KEY)));
        assertEquals(XAResource.XA_RDONLY, resource.prepare(readerXid));
        runWork(xid, (first, second) -> {
            first.get(KEY);
            second.getForUpdate(KEY);
            second.put(KEY, VALUE);
        });
        assertEquals(XAResource.XA_OK, resource.prepare(xid));
        assertEquals(List.of(List.of(xid), List.of(xid)), List.of(listInDoubtXids(0), listInDoubtXids(1)));
        resource.commit(xid, false);
        assertArrayEquals(VALUE, observers.get(1).get(KEY));
    }

    @ParameterizedTest
    @EnumSource(names = {"LOSE_REQUEST", "LOSE_RESPONSE", "DELAY_REQUEST"})
    void failedPrepareRollsBackEveryStoreWithoutAFurtherCall(Fault fault) throws Exception {
        runWork(xid, FleetFixture::putOnBoth);
        proxies.get(1).setFault(RequestProxy::isVote, fault);
        assertXaError(XAException.XA_RBCOMMFAIL, () -> resource.prepare(xid));
        proxies.get(1).endFaults();
        // This request follows the delayed one on its stream.
        fleet.getClients().get(1).get(OTHER_KEY);
        assertFinalValue(null);
        resource.rollback(xid);
    }

    @Test
    void prepareWithAnXidThatAStoreKnowsLeavesThatBranchAlone() throws Exception {
        XalogSession other = observers.get(1).createSession();
        other.getXAResource().start(xid, XAResource.TMNOFLAGS);
        other.put(OTHER_KEY, VALUE);
        other.getXAResource().end(xid, XAResource.TMSUCCESS);
        other.getXAResource().prepare(xid);
        runWork(xid, FleetFixture::putOnBoth);
        assertXaError(XAException.XA_RBPROTO, () -> resource.prepare(xid));
        resource.rollback(xid);
        other.getXAResource().commit(xid, false);
        assertFinalValue(null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void contraryDecisionOnOneStoreIsAMixedOutcome(boolean isCommit) throws Exception {
        prepareOnBoth();
        decideAsOperator(0, xid, !isCommit);
        assertXaError(XAException.XA_HEURMIX, () -> decideBranch(isCommit));
        assertArrayEquals(isCommit ? VALUE : null, observers.get(1).get(KEY));
        assertXaError(XAException.XA_HEURMIX, () -> decideBranch(isCommit));
        resource.forget(xid);
        assertEquals(List.of(), recoverXids(resource));
    }

    @Test
    void contraryDecisionOnEveryStoreIsNotMixed() throws Exception {
        prepareOnBoth();
        decideAsOperator(0, xid, false);
        decideAsOperator(1, xid, false);
        assertXaError(XAException.XA_HEURRB, () -> resource.commit(xid, false));
    }

    @Test
    void contraryDecisionBesideASilentStoreIsMixedForTheCallerAndAFailureForRecovery() throws Exception {
        prepareOnBoth();
        decideAsOperator(0, xid, false);
        proxies.get(1).disconnectAtVote(Fault.NONE);
        assertXaError(XAException.XA_HEURMIX, () -> resource.commit(xid, false));
        assertXaError(XAException.XAER_RMFAIL, () -> resource.commit(xid, false));
    }

    @Test
    void recoverReturnsTheUnionOrFails() throws Exception {
        prepareOnBoth();
        Xid otherXid = createXid();
        runWork(otherXid, (first, second) -> second.put(OTHER_KEY, VALUE));
        resource.prepare(otherXid);
        assertEquals(Set.of(xid, otherXid), Set.of(recoverXids(resource).toArray()));
        nodes.get(0).kill();
        assertXaError(XAException.XAER_RMFAIL, () -> recoverXids(resource));
    }

    @Test
    void deserializedResourceCommitsOnEachRegisteredStoreAndFailsUntilItHasReachedAll() throws Exception {
        prepareOnBoth();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        new ObjectOutputStream(bytes).writeObject(resource);
        FleetBranch.findBranch(xid).unregisterBranch();
        XAResource copy =
                (XAResource) new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();
        RegisteredStores.addStore(getStore(observers.get(1)));
        assertXaError(XAException.XAER_RMFAIL, () -> copy.commit(xid, false));
        assertArrayEquals(VALUE, observers.get(1).get(KEY));
        RegisteredStores.addStore(getStore(observers.get(0)));
        copy.commit(xid, false);
        assertFinalValue(VALUE);
    }

    @Test
    void secondSessionJoinsAndASuspendedOneRunsNoOperation() throws Exception {
        FleetSession other = fleet.createSession();
        assertTrue(resource.isSameRM(other.getXAResource()));
        assertFalse(resource.isSameRM(fleet.getClients().get(0).createSession().getXAResource()));
        resource.start(xid, XAResource.TMNOFLAGS);
        resource.end(xid, XAResource.TMSUSPEND);
        assertThrows(IllegalStateException.class, () -> getSession(0).put(OTHER_KEY, VALUE));
        XAResource foreign = startOtherFleet().createSession().getXAResource();
        assertXaError(XAException.XAER_NOTA, () -> foreign.start(xid, XAResource.TMJOIN));
        other.getXAResource().start(xid, XAResource.TMJOIN);
        other.getSession(fleet.getClients().get(1)).put(KEY, VALUE);
        other.getXAResource().end(xid, XAResource.TMSUCCESS);
        assertXaError(XAException.XAER_PROTO, () -> resource.prepare(xid));
        resource.start(xid, XAResource.TMRESUME);
        getSession(0).put(KEY, getSession(1).get(KEY));
        resource.end(xid, XAResource.TMSUCCESS);
        assertXaError(XAException.XAER_PROTO, () -> resource.commit(xid, false));
        resource.commit(xid, true);
        assertFinalValue(VALUE);
    }

    @Test
    void rollbackFromAnotherThreadEndsTheBranchOnEveryStore() throws Exception {
        resource.start(xid, XAResource.TMNOFLAGS);
        getSession(0).put(KEY, VALUE);
        runInBackground(() -> {
            resource.rollback(xid);
            return null;
        }).get();
        assertTrue(assertThrows(XalogException.class, () -> getSession(1).put(KEY, VALUE)).isRetryable());
        assertFinalValue(null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void operationThatItsRollbackHasOvertakenIsRetryable(boolean waitsForRelease) throws Exception {
        RequestProxy proxy = proxies.get(0);
        proxy.setFault(MultiplexRequest::hasExecute, Fault.DELAY_REQUEST);
        useFleet(Duration.ofMinutes(1));
        resource.start(xid, XAResource.TMNOFLAGS);
        Future<XalogException> failure =
                runInBackground(() -> assertThrows(XalogException.class, () -> getSession(0).put(KEY, VALUE)));
        waitUntil("the operation is sent", () -> !proxy.listRequests(MultiplexRequest::hasExecute).isEmpty());
        resource.rollback(xid);
        waitUntil("the branch has ended", () -> !proxy.listRequests(
                waitsForRelease ? MultiplexRequest::hasReleaseOutcomes : MultiplexRequest::hasRollback).isEmpty());
        // Its response shows that the proxy has forwarded the earlier requests.
        fleet.getClients().get(0).getStoreId();
        proxy.endFaults();
        assertEquals(ErrorCode.ERROR_CODE_ALREADY_DECIDED, failure.get().getCode());
        assertTrue(failure.get().isRetryable());
        assertFinalValue(null);
    }
}
