package io.xalog.client;

import com.google.protobuf.ByteString;
import io.xalog.client.ManagedTransaction.Outcome;
import io.xalog.v1.BranchState;
import io.xalog.v1.CommitResponse;
import io.xalog.v1.Completion;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.ExecuteRequest;
import io.xalog.v1.ExecuteResponse;
import io.xalog.v1.Operation;
import io.xalog.v1.OperationResult;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * The client's side of one transaction branch. The node learns of it with its first request.
 *
 * <p>executionLock orders the requests of sessions that have joined the branch, since each request needs the
 * token from the previous response. {@link #abort} does not take it, so that a transaction manager's timeout
 * can cancel an operation that is waiting for a lock.
 */
final class Branch {
    private final XalogClient client;
    private final XalogXid xid;
    private final Duration timeout;
    private final long startNanos = System.nanoTime();
    private final Associations associations = new Associations();
    /** Null outside {@link Retries}. */
    private final TransactionAttempt attempt = TransactionAttempt.findCurrent();
    /** Null unless the manager's adapter reports one. */
    private final Object siblingGroup;

    private final Object executionLock = new Object();
    private final WriteBuffer buffer;
    private ByteString token = ByteString.EMPTY;

    // The fields below are written under the monitor, which is never held during a request.
    /** The first reason why the branch cannot commit. */
    private volatile RuntimeException failure;
    /** The node may hold locks for this branch. */
    private volatile boolean needsRollback;
    /** The node may have received a request to prepare or commit, so only it knows the branch's state. */
    private volatile boolean isCompleting;
    private volatile boolean hasTimedOut;
    /** The branch is certain to roll back, even if it is completing. */
    private volatile boolean isRolledBack;
    /** It voted read-only, or committed without operations. */
    private volatile boolean isReadOnly;
    /** The response to a prepare that the manager has not called yet. Until it does, the branch cannot commit. */
    private volatile Supplier<BranchState> earlyVote;
    private volatile Supplier<CommitResponse> earlyCommit;
    private final AtomicReference<Runnable> earlyRollback = new AtomicReference<>();

    Branch(XalogClient client, XalogXid xid, Duration timeout, boolean isLocal) {
        this.client = client;
        this.xid = xid;
        this.timeout = timeout;
        ManagerAdapter adapter = ManagerAdapter.findAdapter(xid);
        siblingGroup = adapter == null ? null : adapter.findSiblingGroup(xid);
        // Retries repeats the work whether a lock conflict surfaces at a write or at the commit.
        WriteBuffer.Deferral deferral = isLocal || client.usesDeferredLocking() ? WriteBuffer.Deferral.ALL
                : attempt != null ? WriteBuffer.Deferral.UNCONDITIONAL_WRITES : WriteBuffer.Deferral.NONE;
        buffer = new WriteBuffer(deferral);
        // A local transaction has no other participant that could release locks early.
        if (!isLocal && deferral != WriteBuffer.Deferral.NONE
                && (adapter == null || !adapter.tryDeferLocks(xid, this::endDeferral))) {
            buffer.disableDeferral();
        }
        TransactionAttempt.observeBranch(this);
    }

    /** Ends the deferral if {@link Retries} is its only reason. */
    private void endDefaultDeferral() {
        if (buffer.defersUnconditionalWrites()) {
            endDeferral();
        }
    }

    /** Sends the operations that have no locks yet, and sends later ones at once. */
    private void endDeferral() {
        synchronized (executionLock) {
            buffer.disableDeferral();
            if (hasDeferredLocks() && canStartPrepare() && getFailure() == null) {
                execute(List::of);
            }
        }
    }

    XalogClient getClient() {
        return client;
    }

    XalogXid getXid() {
        return xid;
    }

    Associations getAssociations() {
        return associations;
    }

    boolean hasDeferredLocks() {
        return buffer.hasDeferredLocks();
    }

    /** The nodes end a deadlock of such a branch after about one hold time, instead of the lock timeout. */
    boolean usesRetries() {
        return attempt != null;
    }

    boolean hasWrites() {
        return buffer.hasWrites();
    }

    /** Requires that other has the same global transaction ID. */
    boolean isInSameGroup(Branch other) {
        return siblingGroup != null && siblingGroup.equals(other.siblingGroup);
    }

    boolean canStartPrepare() {
        return !isCompleting && earlyVote == null;
    }

    boolean isCompleting() {
        return isCompleting;
    }

    /** Whether the branch's writes have taken effect, or still could without a further prepare. */
    boolean mayCommit() {
        return isCompleting && !isRolledBack && !isReadOnly;
    }

    boolean isReadOnly() {
        return isReadOnly;
    }

    /** The outcome of its transaction. A retry cannot replace a rollback-only branch that it did not start. */
    Outcome getOutcome(TransactionAttempt observer) {
        if (isRolledBack) {
            return Outcome.ROLLED_BACK;
        }
        if (isCompleting || isReadOnly) {
            return Outcome.POSSIBLY_COMMITTED;
        }
        return failure != null && observer == attempt ? Outcome.ROLLED_BACK : Outcome.ACTIVE;
    }

    void recordRollbackDecision() {
        isRolledBack = true;
    }

    /** An operator may have committed the branch before its rollback. */
    void recordRollbackFailure(XalogException exception) {
        if (attempt != null && exception.isDecidedAs(BranchState.BRANCH_STATE_COMMITTED)) {
            attempt.recordFailure(exception);
        }
    }

    boolean hasTimedOut() {
        return hasTimedOut;
    }

    /** Returns the reason why the branch is rollback-only, or null. */
    synchronized RuntimeException getFailure() {
        if (failure == null && !isCompleting && getRemainingMillis() <= 0) {
            hasTimedOut = true;
            failure = XalogException.createRolledBack(
                    "XID " + xid + " exceeded its timeout of " + timeout.toMillis() + " ms", true);
        }
        return failure;
    }

    synchronized void markRollbackOnly(RuntimeException reason) {
        if (getFailure() == null) {
            failure = reason;
        }
    }

    List<OperationResult> execute(Supplier<List<Operation>> operations) {
        return runOperations(operations, false);
    }

    void submit(Supplier<List<Operation>> operations) {
        runOperations(operations, true);
    }

    private List<OperationResult> runOperations(Supplier<List<Operation>> supplier, boolean mayBuffer) {
        TransactionAttempt.observeBranch(this);
        synchronized (executionLock) {
            if (isCompleting) {
                throw new IllegalStateException("XID " + xid + " is already prepared or committed");
            }
            try {
                checkCanCommit();
                if (earlyVote != null) {
                    throw new IllegalStateException("XID " + xid + " is already being prepared");
                }
                if (attempt != null) {
                    // After this transaction's commit, a conflict at the outer one's commit could not be retried.
                    attempt.listOuterBranches(this).forEach(Branch::endDefaultDeferral);
                }
                List<Operation> operations = supplier.get();
                if (mayBuffer && buffer.tryAppend(operations)) {
                    return List.of();
                }
                List<OperationResult> results =
                        sendExecute(operations, Completion.COMPLETION_UNSPECIFIED).getResultsList();
                return results.subList(results.size() - operations.size(), results.size());
            } catch (RuntimeException exception) {
                markRollbackOnly(exception);
                throw exception;
            } catch (Error error) {
                // An application may survive an OutOfMemoryError from the copy of a large value.
                markRollbackOnly(new IllegalStateException("an operation failed with " + error, error));
                throw error;
            }
        }
    }

    /**
     * Returns PREPARED or READ_ONLY. A read-only vote releases the branch's locks, so mayVoteReadOnly must be
     * false while any branch of the transaction has locks left to acquire.
     */
    BranchState prepare(boolean mayVoteReadOnly) {
        TransactionAttempt.observeBranch(this);
        synchronized (executionLock) {
            try {
                checkCanCommit();
                if (isEmpty()) {
                    isReadOnly = true;
                    return BranchState.BRANCH_STATE_READ_ONLY;
                }
                Supplier<BranchState> request = earlyVote;
                if (isCompleting) {
                    request = () -> sendPrepare().get();
                } else if (request == null) {
                    request = () -> startVote(mayVoteReadOnly).get();
                }
                BranchState vote = sendRequest(true, request);
                if (vote == BranchState.BRANCH_STATE_READ_ONLY) {
                    isReadOnly = true;
                }
                return vote;
            } catch (XalogException exception) {
                markRollbackOnly(exception);
                throw exception;
            }
        }
    }

    /**
     * Sends the request of {@link #prepare}, unless it has been sent. With waitsForLocks, first acquires the
     * deferred locks. Returns false if the branch is rollback-only.
     */
    boolean startPrepare(boolean mayVoteReadOnly, boolean waitsForLocks) {
        // A manager that prepares in parallel holds executionLock until the vote arrives.
        if (!canStartPrepare()) {
            return true;
        }
        synchronized (executionLock) {
            try {
                if (!canStartPrepare() || isEmpty()) {
                    return true;
                }
                if (waitsForLocks && hasDeferredLocks()) {
                    sendExecute(List.of(), Completion.COMPLETION_UNSPECIFIED);
                }
                recordRequest(false);
                earlyVote = startVote(mayVoteReadOnly);
                return true;
            } catch (XalogException exception) {
                if (attempt != null) {
                    attempt.recordFailure(exception);
                }
                markRollbackOnly(exception);
                return false;
            }
        }
    }

    private Supplier<BranchState> startVote(boolean mayVoteReadOnly) {
        if (mayVoteReadOnly && buffer.getOperations().isEmpty()) {
            return sendPrepare();
        }
        Supplier<ExecuteResponse> response = startExecute(List.of(), Completion.COMPLETION_PREPARE);
        return () -> response.get().getState();
    }

    private Supplier<BranchState> sendPrepare() {
        return client.getNode().startPrepare(xid, token, ManagerAdapter.buildCoordinatorContext(this));
    }

    /** Sends the request of {@link #commit}. Requires the manager's decision, so a duplicate is harmless. */
    void startCommit() {
        if (mayCommit() && failure == null && earlyCommit == null) {
            earlyCommit = client.getNode().startCommit(xid);
        }
    }

    CommitResponse commit() {
        return (earlyCommit == null ? client.getNode().startCommit(xid) : earlyCommit).get();
    }

    /** Unless it throws {@link OutcomeUnknownException}, a failure means that the branch is rolled back. */
    void commitOnePhase() {
        OutcomeResolver.CommitTime commitTime = OutcomeResolver.CommitTime.now();
        TransactionAttempt.observeBranch(this);
        synchronized (executionLock) {
            try {
                checkCanCommit();
                if (isEmpty()) {
                    isReadOnly = true;
                } else {
                    sendExecute(List.of(), Completion.COMPLETION_COMMIT);
                }
            } catch (XalogException exception) {
                markRollbackOnly(exception);
                if (!isCompleting || exception.getCode() != ErrorCode.ERROR_CODE_UNAVAILABLE) {
                    abort();
                    throw exception;
                }
                if (!OutcomeResolver.resolveCommit(client.getNode(), xid, commitTime)) {
                    recordRollbackDecision();
                    throw exception;
                }
            }
        }
    }

    /**
     * Makes one attempt to roll back, and returns whether the branch is certain never to commit. That needs
     * no response unless it is completing: no manager has its vote, and the rollback is resent in the background.
     */
    boolean abort() {
        recordRollbackDecision();
        synchronized (this) {
            markRolledBack();
            if (!needsRollback) {
                return true;
            }
        }
        try {
            Runnable rollback = earlyRollback.getAndSet(null);
            (rollback == null ? client.getNode().startRollbackOnce(xid) : rollback).run();
            return true;
        } catch (XalogException exception) {
            recordRollbackFailure(exception);
            // An operator can commit a branch that has voted early.
            return !isCompleting && (earlyVote == null || !exception.isDecidedAs(BranchState.BRANCH_STATE_COMMITTED));
        }
    }

    /** Sends the request of {@link #abort}, unless the manager has asked for the branch's vote. */
    void startAbort() {
        synchronized (this) {
            if (isCompleting || failure != null || !needsRollback) {
                return;
            }
            markRolledBack();
        }
        earlyRollback.set(client.getNode().startRollbackOnce(xid));
    }

    private synchronized void markRolledBack() {
        if (failure == null) {
            failure = XalogException.createRolledBack("XID " + xid + " was rolled back", true);
        }
    }

    private boolean isEmpty() {
        return !needsRollback && buffer.getOperations().isEmpty();
    }

    private long getAgeMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    private long getRemainingMillis() {
        return timeout.toMillis() - getAgeMillis();
    }

    private void checkCanCommit() {
        RuntimeException reason = getFailure();
        if (reason != null) {
            boolean isRetryable = reason instanceof XalogException refusal && refusal.isRetryable();
            XalogException exception = XalogException.createRolledBack(
                    "XID " + xid + " is rollback-only after " + reason.getMessage(), isRetryable);
            exception.addSuppressed(reason);
            throw exception;
        }
    }

    private ExecuteResponse sendExecute(List<Operation> operations, Completion completion) {
        boolean completesBranch = completion != Completion.COMPLETION_UNSPECIFIED;
        return sendRequest(completesBranch, () -> startExecute(operations, completion).get());
    }

    /** The supplier, too, requires executionLock. */
    private Supplier<ExecuteResponse> startExecute(List<Operation> operations, Completion completion) {
        ExecuteRequest.Builder request = ExecuteRequest.newBuilder()
                .setXid(xid.message())
                .setBranchToken(token)
                .addAllOperations(buffer.getOperations())
                .addAllOperations(operations)
                .setCompletion(completion);
        if (token.isEmpty()) {
            request.setBranchTimeoutMs((int) Math.max(1, Math.min(getRemainingMillis(), Integer.MAX_VALUE)));
            request.setBindToStream(true);
        }
        if (attempt == null) {
            request.setTransactionAgeMs((int) getAgeMillis());
        } else {
            attempt.setTimes(request);
        }
        if (completion == Completion.COMPLETION_PREPARE) {
            request.setCoordinatorContext(ManagerAdapter.buildCoordinatorContext(this));
        }
        Supplier<ExecuteResponse> pendingResponse = client.getNode().startExecute(request);
        return () -> {
            ExecuteResponse response = pendingResponse.get();
            token = response.getBranchToken();
            buffer.acknowledge(operations);
            return response;
        };
    }

    private synchronized void recordRequest(boolean completesBranch) {
        checkCanCommit();
        needsRollback = true;
        isCompleting |= completesBranch;
    }

    /** Records what the node may know before the request is sent, and corrects it if the request fails. */
    private <T> T sendRequest(boolean completesBranch, Supplier<T> request) {
        boolean neededRollback = needsRollback;
        boolean wasCompleting = isCompleting;
        recordRequest(completesBranch);
        try {
            return request.get();
        } catch (XalogException exception) {
            if (attempt != null) {
                attempt.recordFailure(exception);
            }
            // A duplicate XID belongs to another branch, which a rollback from this one would destroy.
            boolean hadNoEffect =
                    !exception.wasSent() || exception.getCode() == ErrorCode.ERROR_CODE_DUPLICATE_XID;
            synchronized (this) {
                if (hadNoEffect) {
                    needsRollback = neededRollback;
                    isCompleting = wasCompleting;
                } else if (!wasCompleting && hasEndedBranch(exception)) {
                    needsRollback = false;
                    isCompleting = false;
                }
            }
            throw exception;
        }
    }

    /** A full node refuses a new branch without recording an outcome, and may refuse its rollback too. */
    private static boolean hasEndedBranch(XalogException refusal) {
        return refusal.getError().getState() == BranchState.BRANCH_STATE_ROLLED_BACK
                || refusal.getCode() == ErrorCode.ERROR_CODE_STORAGE_FULL;
    }
}
