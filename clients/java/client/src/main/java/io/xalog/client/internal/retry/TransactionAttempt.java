package io.xalog.client.internal.retry;

import com.google.protobuf.ByteString;
import io.xalog.client.ConditionFailedException;
import io.xalog.client.Retries;
import io.xalog.client.XalogException;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.Failures;
import io.xalog.client.internal.branch.Branch;
import io.xalog.client.internal.xa.ManagedTransaction;
import io.xalog.client.internal.xa.ManagedTransaction.Outcome;
import io.xalog.client.internal.xa.ManagerAdapter;
import io.xalog.v1.BranchState;
import io.xalog.v1.ExecuteRequest;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One run of the work that {@link Retries} repeats. It observes the branches and the managers' transactions that the
 * thread uses, because an exception says neither why a transaction failed nor, reliably, that it did not commit. It
 * also observes those of the threads that the work creates, and of its observed tasks.
 */
public final class TransactionAttempt {
    private static final ThreadLocal<TransactionAttempt> CURRENT = new ThreadLocal<>();
    /** This thread's attempts, and those that were running when it was created. May be null. */
    private static final ThreadLocal<List<TransactionAttempt>> OBSERVERS = new InheritableThreadLocal<>();
    private static final ThreadLocal<Boolean> IS_ADDING_TRANSACTION = ThreadLocal.withInitial(() -> false);

    private final long firstStartNanos;
    private final long deadlineNanos;
    /** The work can only suspend these, and use transactions of its own meanwhile. */
    private final List<ManagedTransaction> callerTransactions = ManagerAdapter.listCurrentTransactions();
    private final Set<Branch> branches = new LinkedHashSet<>();
    // The two collections below need no monitor, because another thread adds to them while it holds its own locks.
    private final Set<Branch> otherThreadBranches = ConcurrentHashMap.newKeySet();
    /** The latest report of each transaction, by its ID. */
    private final Map<Object, ManagedTransaction> transactions = new ConcurrentHashMap<>();
    /** The number of observed tasks that are queued or running. */
    private final AtomicInteger pendingTaskCount = new AtomicInteger();
    private final AtomicInteger runningTaskCount = new AtomicInteger();
    private volatile boolean hasTasks;
    private volatile boolean isFinished;
    /** See {@link Retries#addStateCheck}. */
    private volatile boolean hasEarlierState;
    private XalogException failure;
    private boolean hasRetryableFailure;
    /** The global ID of the transaction that got failure, or null. */
    private ByteString failedGlobalId;

    public TransactionAttempt(long firstStartNanos, long deadlineNanos) {
        this.firstStartNanos = firstStartNanos;
        this.deadlineNanos = deadlineNanos;
    }

    public void setEarlierState(boolean hasEarlierState) {
        this.hasEarlierState = hasEarlierState;
    }

    /** Returns null outside {@link #callWork}. */
    public static TransactionAttempt findCurrent() {
        return CURRENT.get();
    }

    public <T, E extends Throwable> T callWork(Retries.Work<T, E> work) throws E {
        TransactionAttempt outer = CURRENT.get();
        List<TransactionAttempt> outerObservers = listObservers();
        CURRENT.set(this);
        OBSERVERS.set(outerObservers.isEmpty() ? List.of(this)
                : Stream.concat(outerObservers.stream(), Stream.of(this)).toList());
        try {
            return work.call();
        } finally {
            CURRENT.set(outer);
            OBSERVERS.set(outerObservers);
        }
    }

    /** See {@link Retries#observeTask}. */
    public static Runnable observeTask(Runnable task) {
        List<TransactionAttempt> observers = listObservers();
        return observers.isEmpty() ? task : new ObservedTask(task, observers);
    }

    static void runTask(Runnable task, List<TransactionAttempt> observers) {
        List<TransactionAttempt> outerObservers = listObservers();
        OBSERVERS.set(observers);
        try {
            task.run();
        } finally {
            OBSERVERS.set(outerObservers);
        }
    }

    void addPendingTasks(int delta) {
        hasTasks = true;
        pendingTaskCount.addAndGet(delta);
    }

    void addRunningTasks(int delta) {
        runningTaskCount.addAndGet(delta);
    }

    public boolean hasRunningTasks() {
        return runningTaskCount.get() > 0;
    }

    /** A pending task may still commit. The count is read first, because a task ends after its transactions. */
    public boolean canRetry(Exception workFailure) {
        return pendingTaskCount.get() == 0 && findRetryableFailure(workFailure) != null;
    }

    /** Adds a suppressed exception to workFailure if a failed condition or a task may have prevented its retry. */
    public synchronized void addOmissionReason(Exception workFailure) {
        if (failure instanceof ConditionFailedException && ConditionFailedException.findCause(workFailure).isEmpty()
                && hasRetryableFailure) {
            workFailure.addSuppressed(failure);
        }
        if (!hasTasks || failure == null || !failure.isRetryable()) {
            return;
        }
        int taskCount = pendingTaskCount.get();
        if (taskCount > 0) {
            workFailure.addSuppressed(new IllegalStateException("the attempt was not retried, because " + taskCount
                    + " of its tasks are queued or running; submit tasks after the commit"));
        } else if (listOutcomes().contains(Outcome.POSSIBLY_COMMITTED)) {
            workFailure.addSuppressed(new IllegalStateException(
                    "the attempt was not retried, because it or one of its tasks may have committed a transaction"));
        }
    }

    /** Must follow {@link #callWork} and any {@link #canRetry}. */
    public void endObservation() {
        isFinished = true;
    }

    /** A pool's thread outlives the attempt that created it, and then belongs to it no more. */
    private static List<TransactionAttempt> listObservers() {
        List<TransactionAttempt> observers = OBSERVERS.get();
        if (observers == null || observers.isEmpty()) {
            return List.of();
        }
        if (observers.size() == 1 && !observers.get(0).isFinished) {
            return observers;
        }
        List<TransactionAttempt> running = observers.stream().filter(observer -> !observer.isFinished).toList();
        OBSERVERS.set(running);
        return running;
    }

    /** Reports that this thread uses branch. Another thread, or code outside the retried work, may have started it. */
    public static void observeBranch(Branch branch) {
        for (TransactionAttempt observer : listObservers()) {
            if (observer == CURRENT.get()) {
                observer.addBranch(branch);
            } else {
                observer.otherThreadBranches.add(branch);
            }
        }
    }

    private synchronized void addBranch(Branch branch) {
        branches.add(branch);
    }

    /** Reports this thread's transaction. lookup may return null, and may call this method again. */
    public static void observeTransaction(Supplier<ManagedTransaction> lookup) {
        List<TransactionAttempt> observers = listObservers();
        if (observers.isEmpty() || IS_ADDING_TRANSACTION.get()) {
            return;
        }
        IS_ADDING_TRANSACTION.set(true);
        try {
            ManagedTransaction transaction = lookup.get();
            for (TransactionAttempt observer : observers) {
                if (transaction != null && !observer.callerTransactions.contains(transaction)) {
                    observer.transactions.put(transaction.getId(), transaction);
                }
            }
        } finally {
            IS_ADDING_TRANSACTION.set(false);
        }
    }

    /** The branches that started before the first branch of innerBranch's global transaction. */
    public synchronized List<Branch> listOuterBranches(Branch innerBranch) {
        List<Branch> outerBranches = new ArrayList<>(0);
        for (Branch branch : branches) {
            if (getGlobalId(branch).equals(getGlobalId(innerBranch))) {
                break;
            }
            outerBranches.add(branch);
        }
        return outerBranches;
    }

    /**
     * Keeps the first failure, which caused the others, unless a later one forbids a retry. A failed condition yields
     * to another transaction's failure, because the work has handled it. xid is null if the transaction is unknown.
     */
    public synchronized void recordFailure(XalogException exception, XalogXid xid) {
        ByteString globalId = xid == null ? null : xid.message().getGlobalTransactionId();
        hasRetryableFailure |= exception.isRetryable();
        boolean replacesFailure = failure == null || failure.isRetryable() && !exception.isRetryable();
        if (failure instanceof ConditionFailedException && globalId != null) {
            replacesFailure = !globalId.equals(failedGlobalId)
                    || !exception.isRetryable()
                            && !Failures.isDecidedAs(exception, BranchState.BRANCH_STATE_ROLLED_BACK);
        }
        if (replacesFailure) {
            failure = exception;
            failedGlobalId = globalId;
        }
    }

    /** Whether a transaction other than that of xid may have committed. Its callers hold their branches' locks. */
    public boolean hasOtherCommit(XalogXid xid) {
        // Such an attempt is as final as one with a commit.
        if (hasEarlierState) {
            return true;
        }
        ByteString globalId = xid.message().getGlobalTransactionId();
        for (ManagedTransaction transaction : transactions.values()) {
            if (!transaction.hasBranch(xid) && transaction.getOutcome() == Outcome.POSSIBLY_COMMITTED) {
                return true;
            }
        }
        synchronized (this) {
            return branches.stream().anyMatch(branch -> branch.getOutcome(this) == Outcome.POSSIBLY_COMMITTED
                    && !getGlobalId(branch).equals(globalId));
        }
    }

    /** Whether a node has advised to run fewer transactions at once. */
    public synchronized boolean isCongested() {
        return failure != null && failure.getError().getIsCongested();
    }

    /** Returns null unless a request failed, a retry cannot fail the same way, and everything has rolled back. */
    public synchronized XalogException findRetryableFailure(Exception workFailure) {
        boolean canRetry = failure != null && failure.isRetryable() && !hasEarlierState
                && listOutcomes().stream().allMatch(Outcome.ROLLED_BACK::equals)
                && transactions.values().stream().noneMatch(transaction -> transaction.hasMixedOutcome(workFailure));
        return canRetry ? failure : null;
    }

    /** Whether the work cannot be repeated any more, and the thread has left its transaction, as in a commit hook. */
    public boolean isAfterCommit() {
        return ManagerAdapter.listCurrentTransactions().stream()
                .allMatch(transaction -> transaction.getOutcome() == Outcome.POSSIBLY_COMMITTED)
                && listOutcomes().contains(Outcome.POSSIBLY_COMMITTED);
    }

    /**
     * One branch's rollback proves that of its transaction. A read-only vote proves nothing, because other resources
     * may have committed after it.
     */
    private synchronized List<Outcome> listOutcomes() {
        List<Branch> allBranches = Stream.concat(branches.stream(), otherThreadBranches.stream()).toList();
        List<Branch> rolledBack =
                allBranches.stream().filter(branch -> branch.getOutcome(this) == Outcome.ROLLED_BACK).toList();
        Set<ByteString> rolledBackIds =
                rolledBack.stream().map(TransactionAttempt::getGlobalId).collect(Collectors.toSet());
        Stream<Outcome> branchOutcomes = allBranches.stream()
                .filter(branch -> !branch.isReadOnly() || !rolledBackIds.contains(getGlobalId(branch)))
                .map(branch -> branch.getOutcome(this));
        Stream<Outcome> transactionOutcomes = transactions.values().stream()
                .filter(transaction -> rolledBack.stream().map(Branch::getXid).noneMatch(transaction::hasBranch))
                .map(ManagedTransaction::getOutcome);
        return Stream.concat(branchOutcomes, transactionOutcomes).toList();
    }

    private static ByteString getGlobalId(Branch branch) {
        return branch.getXid().message().getGlobalTransactionId();
    }

    public void setTimes(ExecuteRequest.Builder request) {
        long nowNanos = System.nanoTime();
        request.setTransactionAgeMs((int) TimeUnit.NANOSECONDS.toMillis(nowNanos - firstStartNanos));
        request.setRemainingTimeMs((int) TimeUnit.NANOSECONDS.toMillis(Math.max(0, deadlineNanos - nowNanos)));
    }
}
