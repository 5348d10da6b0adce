package io.xalog.client;

import static io.xalog.client.internal.xa.XaErrors.convertBranchFailure;
import static io.xalog.client.internal.xa.XaErrors.convertDecisionFailure;
import static io.xalog.client.internal.xa.XaErrors.createException;

import com.google.protobuf.ByteString;
import io.xalog.client.internal.Store;
import io.xalog.client.internal.branch.Branch;
import io.xalog.client.internal.branch.BranchTable;
import io.xalog.client.internal.recovery.RegisteredStores;
import io.xalog.client.internal.transport.StoreStub;
import io.xalog.client.internal.xa.SiblingRequests;
import io.xalog.client.internal.xa.XaDecisions;
import io.xalog.v1.BranchState;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/**
 * The XAResource of one store. start and end are local; the other calls take one round trip.
 *
 * <p>Narayana stores a serializable resource in its log and repeats the commit on it after a crash. Otherwise
 * it could never finish a transaction whose branch had already committed, since recover no longer lists that
 * branch. The serialized form is the store ID alone. Logs outlive upgrades: keep the class and field names.
 */
final class XalogXaResource extends AbstractXaResource<Branch> implements Serializable {
    /** The filter of a manager without a log. Its scans make no request. */
    static final BiPredicate<XalogXid, ByteString> NO_RECOVERY = (xid, context) -> false;
    private static final long serialVersionUID = 1L;

    /** Set on serialization. */
    private String storeId;
    /** Null after deserialization. */
    private final transient Store store;
    /** Selects the branches that recover lists, by XID and coordinator context. Null selects all. */
    private final transient BiPredicate<XalogXid, ByteString> recoveryFilter;

    XalogXaResource(Store store, BiPredicate<XalogXid, ByteString> recoveryFilter) {
        this.store = store;
        this.recoveryFilter = recoveryFilter;
    }

    @Override
    Branch tryRegisterBranch(XalogXid xid, Duration timeout) throws XAException {
        Branch branch = new Branch(getStore(), xid, timeout, false);
        return BranchTable.addBranch(branch) ? branch : null;
    }

    @Override
    Branch findBranch(XalogXid xid) throws XAException {
        return BranchTable.findBranch(getStore(), xid);
    }

    @Override
    Duration getDefaultTimeout() throws XAException {
        return getStore().getBranchTimeout();
    }

    @Override
    public int prepare(Xid managerXid) throws XAException {
        XalogXid xid = convertXid(managerXid);
        Branch branch = findIdleBranch(xid);
        if (branch == null) {
            return repeatVote(xid);
        }
        SiblingRequests.startPrepares(branch);
        try {
            branch.prepare(BranchTable.permitsReadOnlyVotes(xid));
            if (!branch.isReadOnly()) {
                return XA_OK;
            }
        } catch (XalogException failure) {
            branch.adoptFailedCondition();
            // Managers need not call rollback after XA_RB*, so that code requires a certain rollback.
            if (!branch.abort()) {
                throw createException(XAException.XAER_RMFAIL, failure);
            }
            BranchTable.removeBranch(branch);
            throw createNoVote(branch);
        }
        BranchTable.removeBranch(branch);
        return XA_RDONLY;
    }

    private int repeatVote(XalogXid xid) throws XAException {
        BranchState state = getRecordedState(xid);
        return switch (state) {
            case BRANCH_STATE_PREPARED -> XA_OK;
            case BRANCH_STATE_READ_ONLY -> XA_RDONLY;
            default -> throw createStateException(xid, state);
        };
    }

    @Override
    public void commit(Xid managerXid, boolean onePhase) throws XAException {
        XalogXid xid = convertXid(managerXid);
        Branch branch = findIdleBranch(xid);
        checkCommitPhase(branch, onePhase);
        try {
            if (!onePhase) {
                commitPrepared(xid, branch);
            } else if (branch != null) {
                commitOnePhase(branch);
            } else {
                repeatOnePhaseOutcome(xid);
            }
        } finally {
            if (branch != null) {
                BranchTable.removeBranch(branch);
            }
        }
    }

    private void commitPrepared(XalogXid xid, Branch branch) throws XAException {
        if (branch == null) {
            new XaDecisions(xid, true, false).waitForResults(List.of(startCommitWithoutBranch(xid)));
        } else {
            SiblingRequests.commitBranch(branch);
        }
    }

    private StoreStub.Decision startCommitWithoutBranch(XalogXid xid) throws XAException {
        StoreStub stub = getStub(xid);
        boolean isRecovery = store == null || recoveryFilter != null;
        try {
            return isRecovery ? stub.replayCommit(xid) : stub.startCommit(xid);
        } catch (XalogException failure) {
            throw convertDecisionFailure(failure);
        }
    }

    private static void commitOnePhase(Branch branch) throws XAException {
        try {
            branch.commitOnePhase();
        } catch (OutcomeUnknownException failure) {
            throw createException(XAException.XAER_RMFAIL, failure);
        } catch (XalogException failure) {
            throw convertBranchFailure(branch);
        }
    }

    private void repeatOnePhaseOutcome(XalogXid xid) throws XAException {
        BranchState state = getRecordedState(xid);
        if (state != BranchState.BRANCH_STATE_COMMITTED) {
            throw createStateException(xid, state);
        }
    }

    @Override
    public void rollback(Xid managerXid) throws XAException {
        XalogXid xid = convertXid(managerXid);
        Branch branch = findBranch(xid);
        if (branch != null) {
            BranchTable.removeBranch(branch);
            SiblingRequests.startRollbacks(branch);
            branch.recordRollbackDecision();
            if (!branch.isCompleting() && branch.abort()) {
                return;
            }
        } else if (takeNoVote(xid)) {
            return;
        }
        try {
            StoreStub.Decision decision =
                    getStub(xid)
                            .startRollback(branch == null ? StoreStub.buildRollback(xid) : branch.buildRollback(xid));
            new XaDecisions(xid, false, branch != null).waitForResults(List.of(decision));
        } catch (XAException exception) {
            if (branch != null && exception.getCause() instanceof XalogException failure) {
                branch.recordRollbackFailure(failure);
            }
            throw exception;
        }
    }

    @Override
    Stream<XalogXid> listRecoverableXids() throws XAException {
        if (recoveryFilter == NO_RECOVERY) {
            return Stream.empty();
        }
        StoreStub stub = getStore().getStub();
        return (recoveryFilter == null ? stub.recover() : stub.recoverUnlessSilent()).entrySet().stream()
                .filter(branch -> recoveryFilter == null || recoveryFilter.test(branch.getKey(), branch.getValue()))
                .map(Map.Entry::getKey);
    }

    @Override
    public void forget(Xid managerXid) throws XAException {
        try {
            XalogXid xid = convertXid(managerXid);
            getStub(xid).forget(xid);
        } catch (XalogException failure) {
            throw convertDecisionFailure(failure);
        }
    }

    /** Makes no request: Narayana treats an exception as fatal, and Atomikos calls it under a global lock. */
    @Override
    public boolean isSameRM(XAResource other) {
        return other == this || other instanceof XalogXaResource resource
                && store != null && resource.store != null && store.isSameNode(resource.store);
    }

    @Override
    public String toString() {
        return "XalogXaResource[" + (store == null ? "storeId=" + storeId : store) + "]";
    }

    private Store getStore() throws XAException {
        return store == null ? RegisteredStores.getStore(storeId) : store;
    }

    private StoreStub getStub(XalogXid xid) throws XAException {
        return (store == null ? RegisteredStores.choosePermittedStore(getStore(), xid) : store).getStub();
    }

    private BranchState getRecordedState(XalogXid xid) throws XAException {
        try {
            return getStub(xid).getBranch(xid).getState();
        } catch (XalogException failure) {
            throw convertDecisionFailure(failure);
        }
    }

    private static XAException createStateException(XalogXid xid, BranchState state) {
        return switch (state) {
            case BRANCH_STATE_UNSPECIFIED -> createException(XAException.XAER_NOTA, "XID " + xid + " is unknown");
            case BRANCH_STATE_ROLLED_BACK ->
                    createException(XAException.XA_RBROLLBACK, "XID " + xid + " is rolled back");
            default -> createException(XAException.XAER_PROTO, "XID " + xid + " is in state " + state);
        };
    }

    private void writeObject(ObjectOutputStream output) throws IOException {
        if (store != null) {
            storeId = store.getKnownStoreId();
        }
        output.defaultWriteObject();
    }
}
