package io.xalog.client.internal.recovery;

import static io.xalog.client.InternalAccess.getStore;
import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.protobuf.ByteString;
import io.xalog.client.FleetFixture;
import io.xalog.client.Operations;
import io.xalog.client.RequestProxy;
import io.xalog.client.RequestProxy.Fault;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.transport.StoreStub;
import io.xalog.client.internal.xa.BranchContext;
import io.xalog.client.log.RunHistory;
import io.xalog.v1.Completion;
import io.xalog.v1.ExecuteRequest;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.RollbackCondition;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import javax.transaction.xa.XAException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One booking on two nodes. Its manager has logged the commit, and a JVM with an older copy of the log recovers. */
class SiblingResolverTest extends FleetFixture {
    private static final String RUN_ID = "0".repeat(RunHistory.RUN_ID_LENGTH);

    private final List<XalogXid> xids =
            List.of(xid, new XalogXid(xid.getFormatId(), xid.getGlobalTransactionId(), encode("branch2")));

    @BeforeEach
    void registerClients() {
        for (XalogClient observer : observers) {
            observer.getStoreId();
            RegisteredStores.addStore(getStore(observer));
        }
    }

    private BranchContext.Sibling getSibling(int storeIndex) {
        return new BranchContext.Sibling(observers.get(1 - storeIndex).getStoreId(), xids.get(1 - storeIndex));
    }

    private void prepareBranch(int storeIndex) {
        XalogXid branchXid = xids.get(storeIndex);
        getStub(observers.get(storeIndex)).startExecute(ExecuteRequest.newBuilder()
                .setXid(branchXid.message())
                .addOperations(Operations.put(KEY, VALUE))
                .setCompletion(Completion.COMPLETION_PREPARE)
                .setCoordinatorContext(BranchContext.encodeContext(branchXid, RUN_ID, List.of(getSibling(storeIndex)))))
                .getResponse();
    }

    private void prepareBothBranches() {
        prepareBranch(0);
        prepareBranch(1);
    }

    private void resolveOrphan(int storeIndex) {
        new SiblingResolver(getStub(observers.get(storeIndex)))
                .resolveOrphan(xids.get(storeIndex), true, new HashSet<>());
    }

    private void commitAsManager(XalogClient target, int storeIndex) throws XAException {
        target.createSession().getXAResource().commit(xids.get(storeIndex), false);
    }

    private void fenceBranch(int storeIndex) {
        MultiplexRequest.Builder request = StoreStub.buildRollback(xids.get(storeIndex));
        request.getRollbackBuilder().setCondition(RollbackCondition.ROLLBACK_CONDITION_UNLESS_VOTED);
        getStub(observers.get(storeIndex)).startCall(request).getResponseAsync().join();
    }

    @Test
    void commitThatArrivesAfterTheSiblingsRollbackIsRefused() throws Exception {
        prepareBothBranches();
        RequestProxy proxy = proxies.get(0);
        proxy.setFault(MultiplexRequest::hasCommit, Fault.DELAY_REQUEST);
        XalogClient owner = closeAfterTest(configureClient(proxy.getEndpoint()).build());
        Future<?> commit = runInBackground(() -> {
            assertXaError(XAException.XA_HEURRB, () -> commitAsManager(owner, 0));
            return null;
        });
        waitUntil("the commit is in flight", () -> !proxy.listRequests(MultiplexRequest::hasCommit).isEmpty());

        resolveOrphan(1);
        proxy.endFaults();
        assertFinalValue(null);
        commit.get();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void operatorRollbackOfAnOrphanIsForgottenUnlessItsSiblingHasCommitted(boolean hasCommitted) throws Exception {
        prepareBothBranches();
        decideAsOperator(0, xids.get(0), false);
        if (hasCommitted) {
            commitAsManager(observers.get(1), 1);
        }
        resolveOrphan(0);
        assertEquals(hasCommitted ? List.of(xids.get(0)) : List.of(), listInDoubtXids(0));
    }

    @Test
    void fencedBranchFollowsItsSiblingsCommit() throws Exception {
        prepareBothBranches();
        fenceBranch(1);
        commitAsManager(observers.get(0), 0);
        commitAsManager(observers.get(1), 1);
        assertFinalValue(VALUE);
    }

    @Test
    void fencedBranchIsNotReportedAsCommittedWhileItsSiblingIsDown() throws Exception {
        prepareBothBranches();
        fenceBranch(1);
        RegisteredStores.removeStore(getStore(observers.get(0)));
        assertXaError(XAException.XAER_PROTO, () -> commitAsManager(observers.get(1), 1));
        assertEquals(List.of(xids.get(1)), listInDoubtXids(1));
    }

    /** Narayana would report the other store's XAER_RMFAIL as success, although both branches are fenced. */
    @Test
    void fleetReportsAFenceBeforeALaterStoresTimeout() throws Exception {
        useFleet(Duration.ofSeconds(1));
        prepareBothBranches();
        fenceBranch(0);
        RegisteredStores.removeStore(getStore(observers.get(1)));
        proxies.get(1).setFault(MultiplexRequest::hasCommit, Fault.DELAY_REQUEST);
        assertXaError(XAException.XAER_PROTO, () -> resource.commit(xid, false));
    }

    @Test
    void activeSiblingCannotVoteAfterTheRollback() throws Exception {
        prepareBranch(1);
        runBranch(xid, branch -> branch.put(KEY, VALUE));
        resolveOrphan(1);
        assertXaError(XAException.XA_RBROLLBACK, () -> resource.prepare(xid));
        assertFinalValue(null);
    }

    @Test
    void contextOfTheReleasedClientNamesItsSibling() {
        BranchContext.Sibling sibling = getSibling(0);
        ByteString context = ByteString.copyFromUtf8(RUN_ID + " " + sibling.storeId() + ":6272616e636832");
        assertEquals(new BranchContext(RUN_ID, OptionalLong.empty(), List.of(sibling), false),
                BranchContext.parseContext(xid, context));
    }
}
