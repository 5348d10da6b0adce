package io.xalog.client;

import com.google.protobuf.ByteString;
import io.xalog.v1.ExecuteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * One run of the work that {@link Retries} repeats. It observes the branches directly, because a manager's
 * exception says neither why a transaction failed nor, reliably, that it did not commit.
 */
final class TransactionAttempt {
    private static final ThreadLocal<TransactionAttempt> CURRENT = new ThreadLocal<>();

    private final long firstStartNanos;
    private final long deadlineNanos;
    private final List<Branch> branches = new ArrayList<>();
    private XalogException failure;

    TransactionAttempt(long firstStartNanos, long deadlineNanos) {
        this.firstStartNanos = firstStartNanos;
        this.deadlineNanos = deadlineNanos;
    }

    /** Returns null outside {@link #callWork}. */
    static TransactionAttempt findCurrent() {
        return CURRENT.get();
    }

    <T, E extends Throwable> T callWork(Retries.Work<T, E> work) throws E {
        CURRENT.set(this);
        try {
            return work.call();
        } finally {
            CURRENT.remove();
        }
    }

    synchronized void addBranch(Branch branch) {
        branches.add(branch);
    }

    /** The branches that started before the first branch of innerBranch's global transaction. */
    synchronized List<Branch> listOuterBranches(Branch innerBranch) {
        ByteString innerId = innerBranch.getXid().message().getGlobalTransactionId();
        return branches.stream()
                .takeWhile(branch -> !branch.getXid().message().getGlobalTransactionId().equals(innerId))
                .toList();
    }

    /** Keeps the first failure, which caused the others, unless a later one forbids a retry. */
    synchronized void recordFailure(XalogException exception) {
        if (failure == null || !exception.isRetryable()) {
            failure = exception;
        }
    }

    /** Returns null unless a request failed, and a retry can neither fail the same way nor repeat a commit. */
    synchronized XalogException findRetryableFailure() {
        boolean canRetry = failure != null && failure.isRetryable() && branches.stream().noneMatch(Branch::mayCommit);
        return canRetry ? failure : null;
    }

    void setTimes(ExecuteRequest.Builder request) {
        long nowNanos = System.nanoTime();
        request.setTransactionAgeMs((int) TimeUnit.NANOSECONDS.toMillis(nowNanos - firstStartNanos));
        request.setRemainingTimeMs((int) TimeUnit.NANOSECONDS.toMillis(Math.max(0, deadlineNanos - nowNanos)));
    }
}
