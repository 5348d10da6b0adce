package io.xalog.client;

import static io.xalog.client.internal.xa.XaErrors.convertBranchFailure;
import static io.xalog.client.internal.xa.XaErrors.convertDecisionFailure;
import static io.xalog.client.internal.xa.XaErrors.createException;

import io.xalog.client.internal.Store;
import io.xalog.client.internal.branch.FleetBranch;
import io.xalog.client.internal.commit.FleetCoordinator;
import io.xalog.client.internal.commit.OneSyncCommit;
import io.xalog.client.internal.recovery.RegisteredStores;
import io.xalog.client.internal.transport.StoreStub;
import io.xalog.client.internal.xa.XaDecisions;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/**
 * One XAResource for all the stores that a {@link FleetSession} uses.
 *
 * <p>Narayana logs it, as it does {@link XalogXaResource}. The serialized form is the IDs of the stores on which it has
 * prepared any branch, because it is not told for which XID it is logged. Logs outlive upgrades: keep the class and
 * field names.
 */
final class FleetXaResource extends AbstractXaResource<FleetBranch> implements Serializable {
    private static final long serialVersionUID = 1L;

    /** Set on serialization. */
    private String[] storeIds;
    /** Null in a manager's recovery, which then uses storeIds, or else every registered client. */
    private final transient FleetCoordinator fleet;
    private transient volatile List<Store> preparedStores = List.of();

    FleetXaResource(FleetCoordinator fleet) {
        this.fleet = fleet;
    }

    /** Empty in a manager's recovery. */
    List<Store> listFleetStores() {
        return fleet == null ? List.of() : fleet.getInitialStores();
    }

    /** The stores on which this resource has prepared any branch. */
    List<Store> listPreparedStores() {
        return preparedStores;
    }

    @Override
    FleetBranch tryRegisterBranch(XalogXid xid, Duration timeout) throws XAException {
        return FleetBranch.tryRegisterBranch(getFleet(), xid, timeout);
    }

    @Override
    FleetBranch findBranch(XalogXid xid) {
        return FleetBranch.findBranch(xid);
    }

    /** No fleet's resolver need reach all the stores of a branch that two fleets share. */
    @Override
    void checkCanJoin(FleetBranch branch) throws XAException {
        if (branch.getFleet() != fleet) {
            throw createException(XAException.XAER_NOTA, "XID " + branch.getXid() + " belongs to another XalogFleet");
        }
    }

    @Override
    Duration getDefaultTimeout() throws XAException {
        return getFleet().getBranchTimeout();
    }

    private FleetCoordinator getFleet() throws XAException {
        if (fleet == null) {
            throw createException(XAException.XAER_PROTO, this + " serves only a manager's recovery");
        }
        return fleet;
    }

    @Override
    public int prepare(Xid managerXid) throws XAException {
        XalogXid xid = convertXid(managerXid);
        FleetBranch branch = findIdleBranch(xid);
        if (findOneSyncCommit(xid, branch) != null) {
            throw createException(XAException.XAER_PROTO, "XID " + xid + " is being committed in one phase");
        }
        if (branch == null) {
            throw createException(XAException.XAER_NOTA, "XID " + xid + " is not active in this JVM");
        }
        try {
            branch.prepare();
        } catch (XalogException failure) {
            branch.adoptFailedCondition();
            // Narayana does not call rollback after XA_RB*.
            boolean isAtomic = branch.abort();
            branch.unregisterBranch();
            throw isAtomic ? createNoVote(branch) : forbidRetry(branch, XaDecisions.createMixedOutcome(xid));
        }
        List<Store> stores = branch.listPreparedStores();
        if (stores.isEmpty()) {
            branch.unregisterBranch();
            return XA_RDONLY;
        }
        synchronized (this) {
            preparedStores = Stream.concat(preparedStores.stream(), stores.stream()).distinct().toList();
        }
        return XA_OK;
    }

    @Override
    public void commit(Xid managerXid, boolean onePhase) throws XAException {
        XalogXid xid = convertXid(managerXid);
        FleetBranch branch = findIdleBranch(xid);
        OneSyncCommit earlierCommit = findOneSyncCommit(xid, branch);
        if (earlierCommit != null) {
            // Atomikos repeats a one-phase commit with onePhase = false, but the votes have the decision.
            if (!isCommitted(earlierCommit, xid, branch)) {
                throw createException(onePhase ? XAException.XA_RBROLLBACK : XAException.XA_HEURRB,
                        "XID " + xid + " is rolled back");
            }
            return;
        }
        checkCommitPhase(branch, onePhase);
        if (!onePhase) {
            decideOnStores(xid, branch, true);
        } else if (branch != null) {
            commitOnePhase(branch);
        } else {
            throw createException(XAException.XAER_NOTA, "XID " + xid + " is not active in this JVM");
        }
    }

    /** Narayana reports an unchecked exception from here as a commit, and XAER_RMERR or XA_RETRY as a rollback. */
    private static void commitOnePhase(FleetBranch branch) throws XAException {
        try {
            if (!isCommitted(branch.commitOnePhase(), branch.getXid(), branch)) {
                throw convertBranchFailure(branch);
            }
        } catch (RuntimeException | Error failure) {
            throw forbidRetry(branch, createException(XAException.XAER_RMFAIL,
                    new OutcomeUnknownException(branch.getXid(), "the commit failed with " + failure, failure)));
        } finally {
            branch.unregisterBranch();
        }
    }

    private static OneSyncCommit findOneSyncCommit(XalogXid xid, FleetBranch branch) {
        return branch == null ? OneSyncCommit.findUnknownCommit(xid) : branch.findOneSyncCommit();
    }

    /** Throws unless the transaction is committed or rolled back as a whole. branch may be null. */
    private static boolean isCommitted(OneSyncCommit commit, XalogXid xid, FleetBranch branch) throws XAException {
        return switch (commit.waitForOutcome()) {
            case COMMITTED -> true;
            case ROLLED_BACK -> false;
            case MIXED -> throw forbidRetry(branch, XaDecisions.createMixedOutcome(xid));
            case UNKNOWN -> throw forbidRetry(branch, createException(XAException.XAER_RMFAIL,
                    commit.createUnknownOutcome(xid, branch == null ? null : branch.getFailure())));
        };
    }

    /** branch may be null. */
    private static XAException forbidRetry(FleetBranch branch, XAException exception) {
        if (branch != null) {
            branch.reportToAttempt(new OutcomeUnknownException(branch.getXid(), exception.getMessage(), exception));
        }
        return exception;
    }

    @Override
    public void rollback(Xid managerXid) throws XAException {
        XalogXid xid = convertXid(managerXid);
        FleetBranch branch = findBranch(xid);
        OneSyncCommit earlierCommit =
                branch != null && branch.tryRollBackActiveBranches() ? null : findOneSyncCommit(xid, branch);
        if (earlierCommit != null) {
            if (isCommitted(earlierCommit, xid, branch)) {
                throw createException(XAException.XA_HEURCOM, "XID " + xid + " is committed");
            }
        } else if (branch != null || !takeNoVote(xid)) {
            decideOnStores(xid, branch, false);
        }
    }

    /** Sends the decision to all stores in parallel, so that one that is down delays no other's. */
    private void decideOnStores(XalogXid xid, FleetBranch branch, boolean isCommit) throws XAException {
        XaDecisions results = new XaDecisions(xid, isCommit, branch != null);
        List<StoreStub.Decision> decisions = new ArrayList<>();
        try {
            List<Store> stores =
                    branch == null ? listPossibleStores(xid, results) : branch.listPreparedStores();
            for (Store store : stores) {
                StoreStub stub = store.getStub();
                try {
                    decisions.add(!isCommit ? startRollback(store, xid, branch)
                            : fleet == null ? stub.replayCommit(xid) : stub.startCommit(xid));
                } catch (XalogException failure) {
                    results.addFailure(convertDecisionFailure(failure));
                }
            }
            results.waitForResults(decisions);
        } catch (XAException exception) {
            boolean hasCommit =
                    exception.errorCode == XAException.XA_HEURCOM || exception.errorCode == XAException.XA_HEURMIX;
            throw hasCommit ? forbidRetry(branch, exception) : exception;
        } finally {
            if (branch != null) {
                branch.unregisterBranch();
            }
        }
    }

    private static StoreStub.Decision startRollback(Store store, XalogXid xid, FleetBranch branch) {
        StoreStub stub = store.getStub();
        return branch == null ? stub.startRollback(xid) : stub.startRollback(branch.buildRollback(store));
    }

    /** The stores that may have a branch which this JVM no longer tracks. Those without a client fail results. */
    private List<Store> listPossibleStores(XalogXid xid, XaDecisions results) {
        if (fleet != null || storeIds == null) {
            return listAllStores();
        }
        List<Store> stores = new ArrayList<>();
        for (String storeId : storeIds) {
            try {
                stores.add(RegisteredStores.choosePermittedStore(RegisteredStores.getStore(storeId), xid));
            } catch (XAException exception) {
                results.addFailure(exception);
            }
        }
        return stores;
    }

    private List<Store> listAllStores() {
        return fleet == null ? RegisteredStores.listStores() : fleet.getStores();
    }

    @Override
    Stream<XalogXid> listRecoverableXids() {
        return listAllStores().stream().flatMap(store -> store.getStub().recover().keySet().stream()).distinct();
    }

    @Override
    public void forget(Xid managerXid) throws XAException {
        XalogXid xid = convertXid(managerXid);
        XAException firstFailure = null;
        for (Store store : listAllStores()) {
            try {
                store.getStub().forget(xid);
            } catch (XalogException failure) {
                firstFailure = firstFailure == null ? convertDecisionFailure(failure) : firstFailure;
            }
        }
        if (firstFailure != null) {
            throw firstFailure;
        }
    }

    @Override
    public boolean isSameRM(XAResource other) {
        return other == this || other instanceof FleetXaResource resource && fleet != null && resource.fleet == fleet;
    }

    @Override
    public String toString() {
        return "FleetXaResource[" + (fleet != null ? fleet : storeIds == null ? "" : String.join(", ", storeIds)) + "]";
    }

    private void writeObject(ObjectOutputStream output) throws IOException {
        if (fleet != null) {
            storeIds = preparedStores.stream().map(Store::getKnownStoreId).toArray(String[]::new);
        }
        output.defaultWriteObject();
    }
}
