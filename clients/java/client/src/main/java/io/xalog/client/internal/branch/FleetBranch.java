package io.xalog.client.internal.branch;

import io.xalog.client.XalogException;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.Failures;
import io.xalog.client.internal.Futures;
import io.xalog.client.internal.LogicalClock;
import io.xalog.client.internal.Store;
import io.xalog.client.internal.commit.FleetCoordinator;
import io.xalog.client.internal.commit.MarkedTransaction;
import io.xalog.client.internal.commit.OneSyncCommit;
import io.xalog.client.internal.commit.TransactionIds.TransactionId;
import io.xalog.client.internal.retry.TransactionAttempt;
import io.xalog.client.internal.transport.MultiplexStream;
import io.xalog.client.internal.transport.StoreStub;
import io.xalog.v1.BranchState;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * What a manager takes for one branch, and is a {@link Branch} on each store that the transaction uses. They start
 * under an ordered ID of the fleet. A one-phase commit keeps that, so that any resolver can finish it. A prepare
 * renames them to the manager's XID, which no resolver lists and whose outcome nobody releases.
 */
public final class FleetBranch extends XaBranch {
    /** Bounds the wait of a failed prepare for rollbacks, whose responses can only reveal an operator's commit. */
    private static final long ROLLBACK_TIMEOUT_MILLIS = 1000;
    /** By the manager's XID. Static, because a manager may decide a branch through a resource of its recovery. */
    private static final Map<XalogXid, FleetBranch> REGISTERED = new ConcurrentHashMap<>();

    private final FleetCoordinator fleet;
    private final LockDeferral lockDeferral;
    // The fields below are written under the monitor, which is never held during a request.
    /** In the order of first use. The lists are never modified. */
    private volatile List<Branch> branches = List.of();
    private volatile boolean isCompleting;
    private volatile OneSyncCommit oneSyncCommit;
    /** The fleet's close waits for this branch. */
    private boolean isCounted;
    /** These are set before the first branch is added. */
    private TransactionId id;
    /** By the {@link LogicalClock}. */
    private long idTime;
    private XalogXid orderedXid;

    private FleetBranch(FleetCoordinator fleet, XalogXid xid, Duration timeout) {
        super(xid, timeout);
        this.fleet = fleet;
        lockDeferral = new LockDeferral(xid, this::endDeferral);
    }

    /** Returns null if the XID is in use. */
    public static FleetBranch tryRegisterBranch(FleetCoordinator fleet, XalogXid xid, Duration timeout) {
        FleetBranch branch = new FleetBranch(fleet, xid, timeout);
        return REGISTERED.putIfAbsent(xid, branch) == null ? branch : null;
    }

    public static FleetBranch findBranch(XalogXid xid) {
        return REGISTERED.get(xid);
    }

    @Override
    boolean isRegistered() {
        return findBranch(getXid()) == this;
    }

    @Override
    public boolean isCompleting() {
        return isCompleting;
    }

    public FleetCoordinator getFleet() {
        return fleet;
    }

    /** Returns null unless the manager has asked for a one-phase commit. */
    public OneSyncCommit findOneSyncCommit() {
        return oneSyncCommit;
    }

    public Branch getStoreBranch(Store store) {
        Branch branch = findStoreBranch(store);
        return branch == null ? addStoreBranch(store) : branch;
    }

    private Branch findStoreBranch(Store store) {
        for (Branch branch : branches) {
            if (branch.getStore() == store) {
                return branch;
            }
        }
        return null;
    }

    private synchronized Branch addStoreBranch(Store store) {
        Branch branch = findStoreBranch(store);
        if (branch != null) {
            return branch;
        }
        checkNotCompleting();
        if (branches.size() == MarkedTransaction.MAX_VOTER_COUNT) {
            markRollbackOnly(Failures.createInvalidArgument(
                    "a transaction can use at most " + MarkedTransaction.MAX_VOTER_COUNT + " stores of a fleet"));
        }
        checkCanCommit();
        if (id == null) {
            id = fleet.getSeriesOwnership().createId(store);
            idTime = LogicalClock.advanceTime();
            orderedXid = id.createUniqueXid();
        }
        branch = new Branch(store, this, orderedXid, lockDeferral);
        if (!BranchTable.addBranch(branch)) {
            markRollbackOnly(new IllegalStateException("XID " + getXid() + " is already started on " + store));
            checkCanCommit();
        }
        List<Branch> extended = new ArrayList<>(branches);
        extended.add(branch);
        branches = extended;
        return branch;
    }

    /** Sends the operations that have no locks yet, and sends later ones at once. */
    private void endDeferral() {
        List<Branch> current;
        synchronized (this) {
            lockDeferral.endDeferral();
            current = branches;
        }
        if (!usesRetries()) {
            current.forEach(Branch::endDeferral);
            return;
        }
        Branch.callWithLocks(current, () -> ParallelRequests.runRequests(
                current.stream().filter(Branch::disableDeferral).toList(),
                branch -> branch.startOperations(List.of()).ignoreInterruption()).getAnsweredRequests());
    }

    /** Returns the final list of branches. */
    private synchronized List<Branch> startCompletion() {
        // The timeout applies for the last time.
        if (!isCompleting && getFailure() == null) {
            isCounted = fleet.tryAddCommit();
            if (!isCounted) {
                markRollbackOnly(Failures.createRolledBack("the fleet is closed", false));
            }
        }
        isCompleting = true;
        return branches;
    }

    /** Returns the branches that have to vote. Requires their execution locks. */
    public List<Branch> selectVoters() {
        branches.forEach(TransactionAttempt::observeBranch);
        checkCanCommit();
        List<Branch> voters = new ArrayList<>(branches);
        voters.removeIf(Branch::tryFinishEmpty);
        if (!usesRetries()) {
            // Without retries, applications rely on the order of first use against deadlocks.
            List<Branch> deferring = voters.stream().filter(Branch::hasDeferredLocks).toList();
            deferring.subList(0, Math.max(0, deferring.size() - 1)).forEach(Branch::acquireDeferredLocks);
        }
        return voters;
    }

    /** Returns after every vote or the first failure. A repeated call returns the same object. */
    public OneSyncCommit commitOnePhase() {
        synchronized (this) {
            if (oneSyncCommit != null) {
                return oneSyncCommit;
            }
            oneSyncCommit = new OneSyncCommit(fleet, orderedXid);
            startCompletion();
        }
        Branch.callWithLocks(branches, () -> oneSyncCommit.commitBranches(this, branches)).thenAccept(mayRelease -> {
            if (mayRelease) {
                releaseOrderedId();
            }
            oneSyncCommit.getRollbackDelivery().thenRun(this::endCompletion);
        });
        return oneSyncCommit;
    }

    /**
     * Collects unmarked votes, because a later resource may still vote no. After a failure, the caller must call
     * {@link #abort}.
     */
    public void prepare() {
        Branch.callWithLocks(startCompletion(), () -> {
            try {
                List<Branch> voters = selectVoters();
                // A repeated prepare repeats the vote.
                voters.removeIf(Branch::isCompleting);
                boolean mayVoteReadOnly = BranchTable.permitsReadOnlyVotes(getXid());
                return ParallelRequests.runRequests(voters, branch -> branch.startUnmarkedVote(mayVoteReadOnly, true))
                        .getAnsweredRequests();
            } catch (XalogException failure) {
                markRollbackOnly(failure);
                throw failure;
            }
        });
        releaseOrderedId();
    }

    /** The stores on which a branch with the manager's XID may be prepared. */
    public List<Store> listPreparedStores() {
        return branches.stream()
                .filter(branch -> branch.isCompleting() && !branch.isReadOnly())
                .map(Branch::getStore)
                .toList();
    }

    /** For the manager's XID on one of {@link #listPreparedStores}. */
    public MultiplexRequest.Builder buildRollback(Store store) {
        return findStoreBranch(store).buildRollback(getXid());
    }

    /**
     * Rolls back a branch whose vote the manager lacks, so that no response is needed. Returns false if an operator
     * has committed part of it.
     */
    public boolean abort() {
        tryRollBackActiveBranches();
        List<CompletableFuture<MultiplexResponse>> responses = listPreparedStores().stream()
                .map(store -> store.getStub().deliverDecision(buildRollback(store).build()).copy()
                        .completeOnTimeout(
                                MultiplexResponse.getDefaultInstance(), ROLLBACK_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))
                .toList();
        return responses.stream().map(Futures::joinFuture)
                .noneMatch(response -> response.getError().getState() == BranchState.BRANCH_STATE_COMMITTED);
    }

    /** Refuses further requests, and ends whatever is not renamed. Returns false after a one-phase commit has begun. */
    public boolean tryRollBackActiveBranches() {
        List<Branch> current;
        synchronized (this) {
            if (oneSyncCommit != null) {
                return false;
            }
            markRolledBack();
            current = branches;
        }
        for (Branch branch : current) {
            branch.recordRollbackDecision();
            if (branch.mayHoldLocks() && branch.getReportedState() != BranchState.BRANCH_STATE_PREPARED) {
                branch.getStore().getStub().deliverDecision(StoreStub.buildRollback(orderedXid).build());
            }
        }
        releaseOrderedId();
        return true;
    }

    private void releaseOrderedId() {
        if (!branches.isEmpty() && !id.series().isUnreleased()) {
            fleet.getReleaser().addFinishedTransaction(
                    id, () -> fleet.getSeriesOwnership().isProven(id.series(), idTime), branches);
        }
    }

    /** For a commit whose only evidence is the stores' outcomes. */
    public void checkSeriesOwnership(List<MultiplexStream> voteStreams) {
        if (!fleet.getSeriesOwnership().tryProveVotes(id.series(), idTime, voteStreams)) {
            throw Failures.createUnavailable(
                    "the fleet has lost all its connections to the stores of XID " + getXid() + " since it began",
                    false, null);
        }
    }

    /** Makes a refusal of the ordered ID itself retryable, if the next ID may be accepted. */
    XalogException convertRefusal(XalogException refusal) {
        ErrorCode code = refusal.getCode();
        // The ID is unique, so only a resolver's rollback can have preceded its start.
        if (code == ErrorCode.ERROR_CODE_DUPLICATE_XID && Failures.hasEndedBranch(refusal) && oneSyncCommit != null) {
            return Failures.createException(
                    refusal.getError().toBuilder().setCode(ErrorCode.ERROR_CODE_ALREADY_DECIDED).build(), true, null);
        }
        if (code == ErrorCode.ERROR_CODE_OUTCOME_RELEASED) {
            // This fleet releases no running transaction, so another JVM has the series.
            fleet.getTransactionIds().replaceSeries(id.series());
        }
        if ((code == ErrorCode.ERROR_CODE_OUTCOME_RELEASED || code == ErrorCode.ERROR_CODE_OUTCOME_EXPIRED
                || code == ErrorCode.ERROR_CODE_CLOCK_MISMATCH)
                && fleet.getTransactionIds().tryReplaceSeries(id.series())) {
            return Failures.createException(refusal.getError().toBuilder().setRetryable(true).build(), true, null);
        }
        return refusal;
    }

    /** For the end of the manager's last call. The delivery of a one-phase commit may continue. */
    public void unregisterBranch() {
        REGISTERED.remove(getXid(), this);
        branches.forEach(BranchTable::removeBranch);
        if (oneSyncCommit == null) {
            endCompletion();
        }
    }

    private synchronized void endCompletion() {
        if (isCounted) {
            isCounted = false;
            fleet.removeCommit();
        }
    }
}
