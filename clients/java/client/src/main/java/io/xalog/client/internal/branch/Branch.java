package io.xalog.client.internal.branch;

import com.google.protobuf.ByteString;
import io.xalog.client.ConditionFailedException;
import io.xalog.client.OutcomeUnknownException;
import io.xalog.client.PermissionDeniedException;
import io.xalog.client.Retries;
import io.xalog.client.XalogException;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.Failures;
import io.xalog.client.internal.Store;
import io.xalog.client.internal.commit.OutcomeResolver;
import io.xalog.client.internal.commit.TransactionIds;
import io.xalog.client.internal.retry.TransactionAttempt;
import io.xalog.client.internal.transport.MultiplexStream;
import io.xalog.client.internal.transport.StoreCall;
import io.xalog.client.internal.transport.StoreStub;
import io.xalog.client.internal.xa.ManagedTransaction.Outcome;
import io.xalog.client.internal.xa.ManagerAdapter;
import io.xalog.v1.BranchState;
import io.xalog.v1.Completion;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.ExecuteRequest;
import io.xalog.v1.GetBranchResponse;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import io.xalog.v1.Operation;
import io.xalog.v1.OperationResult;
import io.xalog.v1.PrepareRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * The client's side of a transaction's branch on one store. The node learns of it with its first request.
 *
 * <p>executionLock orders the requests of sessions that have joined the branch, since each request needs the
 * token from the previous response. {@link #abort} does not take it, so that a transaction manager's timeout
 * can cancel an operation that is waiting for a lock. It is no monitor, because before JDK 24 a virtual thread that
 * waits inside one blocks its carrier.
 */
public final class Branch extends XaBranch {
    private static final AtomicLong NEXT_LOCK_RANK = new AtomicLong();
    /** Equals no context that the client sends with a vote. */
    private static final ByteString NO_VOTE_CONTEXT = ByteString.copyFromUtf8("no vote");

    private final Store store;
    /** Null outside a fleet. */
    private final FleetBranch parent;
    /** The XID under which the node knows the branch until an unmarked vote. It differs only in a FleetBranch. */
    private final XalogXid initialXid;
    /** Null unless the manager's adapter reports one. */
    private final Object siblingGroup;

    private final ReentrantLock executionLock = new ReentrantLock();
    private final long lockRank = NEXT_LOCK_RANK.getAndIncrement();
    private final LockDeferral lockDeferral;
    private final WriteBuffer buffer;
    private ByteString token = ByteString.EMPTY;
    /** Null unless {@link #selectVoteStream} was called. */
    private MultiplexStream voteStream;
    /** That of the unmarked vote. It is set before the vote is sent, and a repetition does not change it. */
    private volatile ByteString voteContext = NO_VOTE_CONTEXT;
    private volatile long voteStartNanos;
    /** The latest request for the unmarked vote, or null. */
    private volatile StoreCall voteCall;

    // The fields below are written under the monitor, which is never held during a request.
    /** The node may hold locks for this branch. */
    private volatile boolean needsRollback;
    private volatile boolean isCompleting;
    /** The branch is certain to roll back, even if it is completing. */
    private volatile boolean isRolledBack;
    /** From the latest response. Also READ_ONLY for a branch that has ended without operations. */
    private volatile BranchState reportedState = BranchState.BRANCH_STATE_UNSPECIFIED;
    /** A prepare that the manager has not called yet. Until it does, the branch cannot commit. */
    private volatile Request earlyVote;
    private volatile StoreStub.Decision commit;
    private final AtomicReference<StoreStub.Decision> earlyRollback = new AtomicReference<>();

    /**
     * One request of the branch, which needs executionLock until its response is read. It records what the node may
     * know before it is sent, and corrects that if it fails.
     */
    public final class Request {
        private final boolean neededRollback = needsRollback;
        private final boolean wasCompleting = isCompleting;
        private final List<Operation> operations;
        private final StoreCall call;

        /** Throws XalogException only before it has sent anything. */
        private Request(List<Operation> operations, boolean completesBranch, Supplier<StoreCall> sender) {
            this.operations = operations;
            recordRequest(completesBranch);
            call = sender.get();
        }

        public StoreCall getCall() {
            return call;
        }

        Request ignoreInterruption() {
            call.ignoreInterruption();
            return this;
        }

        /** The results of the request's own operations, without the buffered ones. */
        public List<OperationResult> getResults() {
            List<OperationResult> results = getResponse().getExecute().getResultsList();
            return results.subList(results.size() - operations.size(), results.size());
        }

        MultiplexResponse getResponse() {
            MultiplexResponse response;
            try {
                response = call.getResponse();
            } catch (XalogException exception) {
                XalogException failure = convertRefusal(exception);
                recordFailure(failure);
                throw failure;
            }
            if (response.hasExecute()) {
                token = response.getExecute().getBranchToken();
                buffer.acknowledge(operations);
            }
            reportedState = response.hasExecute() ? response.getExecute().getState() : response.getPrepare().getState();
            if (isReadOnly() && (parent == null || parent.findOneSyncCommit() == null)) {
                BranchTable.recordReadOnlyVote(store, getXid());
            }
            return response;
        }

        /** A rollback at the manager's timeout can overtake the request, which is then refused like a reused XID. */
        private XalogException convertRefusal(XalogException refusal) {
            if (isRolledBack && (refusal.getCode() == ErrorCode.ERROR_CODE_OUTCOME_RELEASED
                    || refusal.getCode() == ErrorCode.ERROR_CODE_DUPLICATE_XID && Failures.hasEndedBranch(refusal))) {
                return Failures.createRolledBack("XID " + getXid() + " was rolled back", true);
            }
            return parent == null ? refusal : parent.convertRefusal(refusal);
        }

        private void recordFailure(XalogException exception) {
            reportToAttempt(exception);
            // A duplicate XID belongs to another branch, which a rollback from this one would destroy.
            boolean hadNoEffect =
                    !Failures.wasSent(exception) || exception.getCode() == ErrorCode.ERROR_CODE_DUPLICATE_XID;
            synchronized (Branch.this) {
                if (hadNoEffect) {
                    needsRollback = neededRollback;
                    isCompleting = wasCompleting;
                } else if (!wasCompleting && Failures.hasEndedBranch(exception)) {
                    needsRollback = false;
                    isCompleting = false;
                }
            }
            markRollbackOnly(exception);
        }
    }

    public Branch(Store store, XalogXid xid, Duration timeout, boolean isLocal) {
        super(xid, timeout);
        this.store = store;
        parent = null;
        initialXid = xid;
        ManagerAdapter adapter = ManagerAdapter.findAdapter(xid);
        siblingGroup = adapter == null ? null : adapter.findSiblingGroup(xid);
        lockDeferral = new LockDeferral(xid, this::endDeferral);
        // A local transaction has no other participant that could release locks early.
        buffer = new WriteBuffer(isLocal ? WriteBuffer.Deferral.ALL : chooseDeferral());
        TransactionAttempt.observeBranch(this);
    }

    public Branch(Store store, FleetBranch parent, XalogXid initialXid, LockDeferral lockDeferral) {
        super(parent);
        this.store = store;
        this.parent = parent;
        this.initialXid = initialXid;
        siblingGroup = null;
        this.lockDeferral = lockDeferral;
        buffer = new WriteBuffer(chooseDeferral());
    }

    /** Retries repeats the work whether a lock conflict surfaces at a write or at the commit. */
    private WriteBuffer.Deferral chooseDeferral() {
        WriteBuffer.Deferral deferral = store.usesDeferredLocking() ? WriteBuffer.Deferral.ALL
                : usesRetries() ? WriteBuffer.Deferral.UNCONDITIONAL_WRITES : WriteBuffer.Deferral.NONE;
        return deferral == WriteBuffer.Deferral.NONE || lockDeferral.tryStartDeferral() ? deferral
                : WriteBuffer.Deferral.NONE;
    }

    /** Takes the branches' execution locks in one order, so that two callers cannot deadlock. */
    public static <T> T callWithLocks(List<Branch> branches, Supplier<T> action) {
        List<Branch> sorted = new ArrayList<>(branches);
        sorted.sort(Comparator.comparingLong(branch -> branch.lockRank));
        sorted.forEach(branch -> branch.executionLock.lock());
        try {
            return action.get();
        } finally {
            sorted.forEach(branch -> branch.executionLock.unlock());
        }
    }

    private <T> T callWithLock(Supplier<T> action) {
        executionLock.lock();
        try {
            return action.get();
        } finally {
            executionLock.unlock();
        }
    }

    /** Ends the deferral if {@link Retries} is its only reason. */
    private void endDefaultDeferral() {
        if (buffer.defersUnconditionalWrites()) {
            callWithLock(() -> disableDeferral() ? execute(List::of) : null);
        }
    }

    /** Sends the operations that have no locks yet, and sends later ones at once. It is part of a commit. */
    void endDeferral() {
        lockDeferral.endDeferral();
        callWithLock(() -> disableDeferral()
                ? runOperations(() -> startExecute(List.of()).ignoreInterruption().getResponse()) : null);
    }

    /** Returns whether the caller has to send the buffered operations. Requires executionLock. */
    boolean disableDeferral() {
        buffer.disableDeferral();
        return hasDeferredLocks() && canStartPrepare() && getFailure() == null;
    }

    public Store getStore() {
        return store;
    }

    public boolean hasDeferredLocks() {
        return buffer.hasDeferredLocks();
    }

    public boolean hasWrites() {
        return buffer.hasWrites();
    }

    /** Whether the transaction cannot commit without this branch's vote, and the branch may then be in doubt. */
    public boolean needsVote() {
        return hasWrites() || hasDeferredLocks() || mayHoldLocks();
    }

    /** Requires that other has the same global transaction ID. */
    boolean isInSameGroup(Branch other) {
        return siblingGroup != null && siblingGroup.equals(other.siblingGroup);
    }

    public boolean canStartPrepare() {
        return !isCompleting && earlyVote == null;
    }

    @Override
    public boolean isCompleting() {
        return isCompleting;
    }

    @Override
    boolean isRegistered() {
        return BranchTable.findBranch(store, getXid()) == this;
    }

    /** Whether the branch's writes have taken effect, or still could without a further prepare. */
    boolean mayCommit() {
        return isCompleting && !isRolledBack && !isReadOnly();
    }

    public boolean mayHoldLocks() {
        return needsRollback && !isReadOnly();
    }

    public boolean isReadOnly() {
        return reportedState == BranchState.BRANCH_STATE_READ_ONLY;
    }

    public BranchState getReportedState() {
        return reportedState;
    }

    /** The outcome of its transaction. A retry cannot replace a rollback-only branch that it did not start. */
    public Outcome getOutcome(TransactionAttempt observer) {
        if (isRolledBack) {
            return Outcome.ROLLED_BACK;
        }
        if (isCompleting || isReadOnly()) {
            return Outcome.POSSIBLY_COMMITTED;
        }
        return hasFailed() && observer == findAttempt() ? Outcome.ROLLED_BACK : Outcome.ACTIVE;
    }

    /** Synchronized, so that after a failure each request has either been recorded or will be refused. */
    public synchronized void recordRollbackDecision() {
        isRolledBack = true;
    }

    /** Returns null unless the node has reported one, for an operation or in a vote that nobody has read yet. */
    ConditionFailedException findFailedCondition() {
        try {
            if (earlyVote != null && earlyVote.getCall().hasFailedCondition()) {
                earlyVote.getCall().getResponse();
            }
        } catch (ConditionFailedException condition) {
            return condition;
        }
        return hasFailed() && getFailure() instanceof ConditionFailedException condition ? condition : null;
    }

    /** An operator may have committed the branch before its rollback. */
    public void recordRollbackFailure(XalogException exception) {
        if (Failures.isDecidedAs(exception, BranchState.BRANCH_STATE_COMMITTED)) {
            reportToAttempt(exception);
        }
    }

    public List<OperationResult> execute(Supplier<List<Operation>> operations) {
        return callWithLock(() -> runOperations(() -> startExecute(operations.get()).getResults()));
    }

    public void submit(Supplier<List<Operation>> supplier) {
        submit(supplier, false);
    }

    /** With isWithVote, conditions are buffered too, if the manager permits it. */
    public void submit(Supplier<List<Operation>> supplier, boolean isWithVote) {
        callWithLock(() -> runOperations(() -> {
            List<Operation> operations = supplier.get();
            boolean defersAll = isWithVote && lockDeferral.tryStartDeferral();
            return buffer.tryAppend(operations, defersAll) ? null : startExecute(operations).getResponse();
        }));
    }

    /** Like {@link #execute}, without the wait. Requires executionLock. */
    public Request startOperations(List<Operation> operations) {
        return runOperations(() -> startExecute(operations));
    }

    private <T> T runOperations(Supplier<T> action) {
        TransactionAttempt.observeBranch(this);
        checkNotCompleting();
        try {
            checkCanCommit();
            ManagerAdapter.checkRegistration(store, getXid());
            if (earlyVote != null || isReadOnly()) {
                throw new IllegalStateException("XID " + getXid() + " is already being prepared");
            }
            BranchTable.checkNoReadOnlyVote(getXid());
            if (usesRetries()) {
                // After this transaction's commit, a conflict at the outer one's commit could not be retried.
                findAttempt().listOuterBranches(this).forEach(Branch::endDefaultDeferral);
            }
            return action.get();
        } catch (RuntimeException | Error failure) {
            markRollbackOnly(failure);
            throw failure;
        }
    }

    /** Returns true, and ends the branch, if it has no operation and so needs no request. Requires executionLock. */
    boolean tryFinishEmpty() {
        if (needsRollback || !buffer.getOperations().isEmpty()) {
            return false;
        }
        reportedState = BranchState.BRANCH_STATE_READ_ONLY;
        return true;
    }

    /**
     * Returns once the branch has voted yes or {@link #isReadOnly}. mayVoteReadOnly is the result of
     * {@link BranchTable#permitsReadOnlyVotes}.
     */
    public void prepare(boolean mayVoteReadOnly) {
        TransactionAttempt.observeBranch(this);
        executionLock.lock();
        try {
            checkCanCommit();
            if (earlyVote != null && !isCompleting) {
                recordRequest(true);
                earlyVote.getResponse();
            } else if (!tryFinishEmpty()) {
                startUnmarkedVote(mayVoteReadOnly, true).getResponse();
            }
        } catch (XalogException exception) {
            reportToAttempt(exception);
            markRollbackOnly(exception);
            throw exception;
        } finally {
            executionLock.unlock();
        }
    }

    /**
     * Sends the request of {@link #prepare} for a transaction that writes, unless it has been sent. With waitsForLocks,
     * first acquires the deferred locks. Returns false if the branch is rollback-only.
     */
    public boolean startPrepare(boolean waitsForLocks) {
        // A manager that prepares in parallel holds executionLock until the vote arrives.
        if (!canStartPrepare()) {
            return true;
        }
        executionLock.lock();
        try {
            if (canStartPrepare() && (needsRollback || !buffer.getOperations().isEmpty())) {
                if (waitsForLocks) {
                    acquireDeferredLocks();
                }
                earlyVote = startUnmarkedVote(false, false);
            }
            return true;
        } catch (XalogException exception) {
            reportToAttempt(exception);
            markRollbackOnly(exception);
            return false;
        } finally {
            executionLock.unlock();
        }
    }

    /** Requires executionLock, as do the four methods below. */
    void acquireDeferredLocks() {
        if (hasDeferredLocks()) {
            startExecute(List.of()).ignoreInterruption().getResponse();
        }
    }

    /** The vote has the manager's XID, and the manager's log decides it. */
    Request startUnmarkedVote(boolean mayVoteReadOnly, boolean completesBranch) {
        if (voteContext.equals(NO_VOTE_CONTEXT)) {
            voteContext = ManagerAdapter.buildCoordinatorContext(this);
            voteStartNanos = System.nanoTime();
        }
        Request vote = startVote(mayVoteReadOnly, voteContext, parent != null, completesBranch);
        voteCall = vote.getCall();
        return vote;
    }

    /** Whether a commit that is sent now precedes any operator's decision, unless a process pauses. */
    public boolean isProtectedFromOperators() {
        return voteCall != null && OperatorDelay.protectsVote(voteCall, voteStartNanos);
    }

    /** The vote fails with that stream, so it cannot outlive the history point and the proof that it relies on. */
    public MultiplexStream selectVoteStream() {
        voteStream = store.getStub().connectStream();
        return voteStream;
    }

    /** The transaction is committed once every store in context has such a vote. */
    public Request startMarkedVote(boolean mayVoteReadOnly, ByteString context) {
        return startVote(mayVoteReadOnly, context, false, true);
    }

    public Request startOnePhaseCommit() {
        return startOnePhaseCommit(List.of());
    }

    private Request startOnePhaseCommit(List<Operation> operations) {
        ExecuteRequest.Builder request = buildExecute(operations).setCompletion(Completion.COMPLETION_COMMIT);
        return new Request(operations, true, () -> store.getStub().startExecute(request));
    }

    private Request startVote(boolean mayVoteReadOnly, ByteString context, boolean renames, boolean completesBranch) {
        // Only Prepare repeats a vote.
        if (isCompleting || mayVoteReadOnly && buffer.getOperations().isEmpty()) {
            PrepareRequest.Builder request = PrepareRequest.newBuilder()
                    .setXid(initialXid.message())
                    .setBranchToken(token)
                    .setCoordinatorContext(context);
            if (renames) {
                request.setNewXid(getXid().message());
            }
            MultiplexRequest.Builder prepare = MultiplexRequest.newBuilder().setPrepare(request);
            return new Request(List.of(), completesBranch, () -> store.getStub().startCall(prepare, voteStream));
        }
        ExecuteRequest.Builder request =
                buildExecute(List.of()).setCompletion(Completion.COMPLETION_PREPARE).setCoordinatorContext(context);
        if (renames && token.isEmpty()) {
            request.setXid(getXid().message());
        } else if (renames) {
            request.setNewXid(getXid().message());
        }
        return new Request(List.of(), completesBranch, () -> store.getStub().startExecute(request, voteStream));
    }

    /** Requires the manager's decision, so a duplicate is harmless. A repeated call returns the same request. */
    public StoreStub.Decision startCommit() {
        if (commit == null) {
            commit = store.getStub().startCommit(getXid());
        }
        return commit;
    }

    /** Whether the branch has voted yes, so that its commit may precede the manager's call. */
    public boolean isPrepared() {
        return mayCommit() && !hasFailed();
    }

    /** Unless it throws {@link OutcomeUnknownException}, a failure means that the branch is rolled back. */
    public void commitOnePhase() {
        commitOnePhase(List.of());
    }

    /** Runs operations in the commit's request. Returns their results, or null if it took effect without a response. */
    public List<OperationResult> commitOnePhase(List<Operation> operations) {
        OutcomeResolver.CommitTime commitTime = OutcomeResolver.CommitTime.now();
        TransactionAttempt.observeBranch(this);
        executionLock.lock();
        try {
            checkCanCommit();
            // A JVM from the same memory image may use a manager's XID too. Only a token proves whose outcome it is.
            if (token.isEmpty() && initialXid.getFormatId() != TransactionIds.LOCAL_FORMAT_ID) {
                acquireDeferredLocks();
            }
            return operations.isEmpty() && tryFinishEmpty() ? List.of() : startOnePhaseCommit(operations).getResults();
        } catch (XalogException exception) {
            markRollbackOnly(exception);
            if (!isCompleting || exception.getCode() != ErrorCode.ERROR_CODE_UNAVAILABLE) {
                abort();
                throw exception;
            }
            if (!OutcomeResolver.resolveCommit(store.getStub(), initialXid, commitTime)) {
                recordRollbackDecision();
                throw exception;
            }
            return null;
        } finally {
            executionLock.unlock();
        }
    }

    /**
     * Makes one attempt to roll back, and returns whether the branch is certain never to commit. That needs
     * no response unless it is completing: no manager has its vote, and the rollback is resent in the background.
     */
    public boolean abort() {
        markRolledBack();
        recordRollbackDecision();
        if (!needsRollback) {
            return true;
        }
        try {
            StoreStub.Decision rollback = earlyRollback.getAndSet(null);
            (rollback == null ? startRollback() : rollback).response().get();
            return true;
        } catch (XalogException exception) {
            recordRollbackFailure(exception);
            if (isCompleting && exception instanceof PermissionDeniedException) {
                return hasForeignVote();
            }
            // An operator can commit a branch that has voted early.
            return !isCompleting
                    && (earlyVote == null || !Failures.isDecidedAs(exception, BranchState.BRANCH_STATE_COMMITTED));
        }
    }

    /** Whether another branch has voted under the XID, so that this one never can. */
    private boolean hasForeignVote() {
        try {
            GetBranchResponse response = store.getStub().getBranch(getXid());
            return response.hasInDoubt() && !response.getInDoubt().getCoordinatorContext().equals(voteContext);
        } catch (XalogException exception) {
            return false;
        }
    }

    /** Sends the request of {@link #abort}, unless the manager has asked for the branch's vote. */
    public void startAbort() {
        synchronized (this) {
            if (isCompleting || hasFailed() || !needsRollback) {
                return;
            }
            markRolledBack();
            recordRollbackDecision();
        }
        earlyRollback.set(startRollback());
    }

    private StoreStub.Decision startRollback() {
        if (earlyVote != null) {
            earlyVote.getCall().abandonCall();
        }
        return store.getStub().startRollbackOnce(buildRollback(initialXid));
    }

    /** A JVM from the same memory image may use a manager's XID too, so the request spares any vote but this one's. */
    public MultiplexRequest.Builder buildRollback(XalogXid xid) {
        MultiplexRequest.Builder request = StoreStub.buildRollback(xid);
        request.getRollbackBuilder().getExpectedVoteBuilder().setCoordinatorContext(voteContext);
        return request;
    }

    private Request startExecute(List<Operation> operations) {
        ExecuteRequest.Builder request = buildExecute(operations);
        return new Request(operations, false, () -> store.getStub().startExecute(request));
    }

    private ExecuteRequest.Builder buildExecute(List<Operation> operations) {
        ExecuteRequest.Builder request = ExecuteRequest.newBuilder()
                .setXid(initialXid.message())
                .setBranchToken(token)
                .addAllOperations(buffer.getOperations())
                .addAllOperations(operations);
        if (token.isEmpty()) {
            request.setBranchTimeoutMs((int) Math.max(1, Math.min(getRemainingMillis(), Integer.MAX_VALUE)));
            request.setBindToStream(true);
        }
        if (usesRetries()) {
            findAttempt().setTimes(request);
        } else {
            request.setTransactionAgeMs((int) getAgeMillis());
        }
        return request;
    }

    private synchronized void recordRequest(boolean completesBranch) {
        checkCanCommit();
        needsRollback = true;
        isCompleting |= completesBranch;
    }
}
