package io.xalog.client.internal.branch;

import io.xalog.client.ConditionFailedException;
import io.xalog.client.Retries;
import io.xalog.client.XalogException;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.Failures;
import io.xalog.client.internal.retry.TransactionAttempt;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/** The work that a transaction manager knows under one XID: its associations, its timeout and its first failure. */
public abstract sealed class XaBranch permits Branch, FleetBranch {
    private record Failure(RuntimeException reason, boolean isTimeout) {
    }

    private final XalogXid xid;
    private final Duration timeout;
    private final long startNanos;
    private final Associations associations;
    private final TransactionAttempt attempt;
    private final AtomicReference<Failure> failure;

    XaBranch(XalogXid xid, Duration timeout) {
        this.xid = xid;
        this.timeout = timeout;
        startNanos = System.nanoTime();
        associations = new Associations();
        attempt = TransactionAttempt.findCurrent();
        failure = new AtomicReference<>();
    }

    /** Shares all of parent's state, so that a failure on one store makes the others rollback-only. */
    XaBranch(XaBranch parent) {
        xid = parent.xid;
        timeout = parent.timeout;
        startNanos = parent.startNanos;
        associations = parent.associations;
        attempt = parent.attempt;
        failure = parent.failure;
    }

    /** Whether a node may have received a request to prepare or commit, so that only the nodes know the state. */
    public abstract boolean isCompleting();

    /** False once the manager has finished the branch. */
    abstract boolean isRegistered();

    public final XalogXid getXid() {
        return xid;
    }

    public final Associations getAssociations() {
        return associations;
    }

    /** Returns null outside {@link Retries}. */
    final TransactionAttempt findAttempt() {
        return attempt;
    }

    /**
     * The nodes end a deadlock of such a branch after about one hold time, instead of the lock timeout. False once
     * another transaction of its attempt has committed, because no retry can follow.
     */
    public final boolean usesRetries() {
        return attempt != null && !attempt.hasOtherCommit(xid);
    }

    /** Lets {@link Retries} weigh a failure that the manager may replace by its own exception. */
    public final void reportToAttempt(XalogException exception) {
        if (attempt != null) {
            attempt.recordFailure(exception, xid);
        }
    }

    public final boolean hasTimedOut() {
        return hasFailed() && failure.get().isTimeout();
    }

    /** Unlike {@link #getFailure}, does not check the timeout. */
    final boolean hasFailed() {
        return failure.get() != null;
    }

    /** Returns the first reason why the branch is rollback-only, or null. A failed condition replaces a conflict. */
    public final synchronized RuntimeException getFailure() {
        if (!hasFailed() && !isCompleting() && getRemainingMillis() <= 0) {
            String message = "XID " + xid + " exceeded its timeout of " + timeout.toMillis() + " ms";
            failure.compareAndSet(null, new Failure(Failures.createRolledBack(message, true), true));
        }
        return hasFailed() ? failure.get().reason() : null;
    }

    /** An application may survive an Error, such as an OutOfMemoryError from the copy of a large value. */
    public final void markRollbackOnly(Throwable cause) {
        if (getFailure() == null) {
            RuntimeException reason = cause instanceof RuntimeException exception ? exception
                    : new IllegalStateException("an operation failed with " + cause, cause);
            failure.compareAndSet(null, new Failure(reason, false));
        }
        Failure first = failure.get();
        if (Failures.hidesCondition(first.reason(), cause) && !first.isTimeout()) {
            failure.compareAndSet(first, new Failure((RuntimeException) cause, false));
        }
    }

    /**
     * Adopts a failed condition that another store has reported for the transaction, because the manager passes on only
     * one failure. It awaits no response: one that follows the loss of this branch's locks may not be serializable.
     */
    public final void adoptFailedCondition() {
        for (Branch sibling : BranchTable.listBranches(xid)) {
            ConditionFailedException condition = sibling.findFailedCondition();
            if (condition != null) {
                reportToAttempt(condition);
                markRollbackOnly(condition);
            }
        }
    }

    final void markRolledBack() {
        if (!hasFailed()) {
            RuntimeException reason = Failures.createRolledBack("XID " + xid + " was rolled back", true);
            failure.compareAndSet(null, new Failure(reason, false));
        }
    }

    final void checkCanCommit() {
        RuntimeException reason = getFailure();
        if (reason != null) {
            boolean isRetryable = reason instanceof XalogException refusal && refusal.isRetryable();
            XalogException exception = Failures.createRolledBack(
                    "XID " + xid + " is rollback-only after " + reason.getMessage(), isRetryable);
            exception.addSuppressed(reason);
            throw exception;
        }
    }

    final void checkNotCompleting() {
        if (isCompleting()) {
            throw new IllegalStateException("XID " + xid + " is already prepared or committed");
        }
    }

    final long getAgeMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    final long getRemainingMillis() {
        return timeout.toMillis() - getAgeMillis();
    }
}
