package io.xalog.client;

import io.xalog.client.internal.retry.ConcurrencyLimit;
import io.xalog.client.internal.retry.ObservedTask;
import io.xalog.client.internal.retry.RequestThreads;
import io.xalog.client.internal.retry.TransactionAttempt;
import io.xalog.v1.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Repeats a transaction after lock conflicts, overload and connection failures, when the node advises it. Under
 * Narayana, the work's writes that have no result and no bound may acquire their locks only at the commit.
 */
public final class Retries {
    private static final long FIRST_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int TASK_WAIT_DIVISOR = 10;
    private static final ConcurrencyLimit CONCURRENCY_LIMIT = new ConcurrencyLimit(System::nanoTime);
    private static final List<BooleanSupplier> STATE_CHECKS = new CopyOnWriteArrayList<>();
    private static volatile RequestThreads requestThreads = RequestThreads.NONE;

    /** Begins one JTA or local transaction on the calling thread, and commits it or rolls it back. */
    @FunctionalInterface
    public interface Work<T, E extends Throwable> {
        T call() throws E;
    }

    /** {@link Work} without a result. */
    @FunctionalInterface
    public interface VoidWork<E extends Throwable> {
        void run() throws E;
    }

    private Retries() {
    }

    /**
     * States that this JVM serves requests on a pool of threadCount threads. Once retries after lock conflicts have
     * had a backlog for 15 s, at most half of the threads wait for them. Beyond that, the work with the latest turn
     * fails at once, so that a key with more writers than it can serve delays no other work. Without this call all work
     * waits until its timeout, as a batch job needs.
     */
    public static void setRequestThreads(int threadCount) {
        setRequestThreads(threadCount, () -> true);
    }

    /** Like {@link #setRequestThreads(int)}, where isRequestThread tells whether the calling thread is of that pool. */
    public static void setRequestThreads(int threadCount, BooleanSupplier isRequestThread) {
        setRequestThreads(new RequestThreads(threadCount, isRequestThread, System::nanoTime));
    }

    static void setRequestThreads(RequestThreads threads) {
        requestThreads = threads;
    }

    /**
     * For integrations. check returns whether the calling thread has objects that outlive an attempt, and that no
     * rollback restores. It runs before the first attempt and after each failed one; true makes that attempt the last.
     */
    public static void addStateCheck(BooleanSupplier check) {
        STATE_CHECKS.add(check);
    }

    /** Reverses {@link #addStateCheck}. */
    public static void removeStateCheck(BooleanSupplier check) {
        STATE_CHECKS.remove(check);
    }

    /**
     * For integrations. Returns task in a form whose transactions count as those of the calling thread's attempt, on
     * whichever thread it runs. That attempt is not retried while the task is queued or running.
     */
    public static Runnable observeTask(Runnable task) {
        return TransactionAttempt.observeTask(task);
    }

    /** For integrations. Reports that an executor has rejected task, which may be a result of {@link #observeTask}. */
    public static void reportRejectedTask(Runnable task) {
        if (task instanceof ObservedTask observedTask) {
            observedTask.setPending(false);
        }
    }

    /** See {@link #callTransaction}. */
    public static <E extends Throwable> void runTransaction(Duration timeout, VoidWork<E> work) throws E {
        callTransaction(timeout, () -> {
            work.run();
            return null;
        });
    }

    /**
     * Calls work until it returns. Its exception is rethrown unless a node's retryable failure preceded it, all of
     * its transactions have rolled back, and the next attempt would start within timeout. Its requests tell the nodes
     * the work's age and remaining time. A nested call leaves the retry to the outer one, until that has committed.
     *
     * <p>While the nodes report congestion, an attempt first waits for others of this JVM. After half of the remaining
     * time, it fails instead with a {@link XalogException} whose code is {@code ERROR_CODE_OVERLOADED}.
     */
    public static <T, E extends Throwable> T callTransaction(Duration timeout, Work<T, E> work) throws E {
        return callTransaction(CONCURRENCY_LIMIT, timeout, work);
    }

    static <T, E extends Throwable> T callTransaction(ConcurrencyLimit limit, Duration timeout, Work<T, E> work)
            throws E {
        long startNanos = System.nanoTime();
        long deadlineNanos = startNanos + XalogClient.Builder.checkTimeout("timeout", timeout, 1).toNanos();
        TransactionAttempt outer = TransactionAttempt.findCurrent();
        if (outer != null && !outer.isAfterCommit()) {
            return work.call();
        }
        boolean hasEarlierState = hasThreadState();
        long backoffNanos = FIRST_BACKOFF_NANOS;
        for (boolean isRetry = false; ; isRetry = true) {
            TransactionAttempt attempt = new TransactionAttempt(startNanos, deadlineNanos);
            attempt.setEarlierState(hasEarlierState);
            limit.acquirePermit(startNanos, isRetry, deadlineNanos);
            try {
                return callWithPermit(limit, attempt, work);
            } catch (Exception exception) {
                XalogException failure = attempt.findRetryableFailure(exception);
                if (failure == null || hasThreadState()
                        || !waitForRetry(failure, exception, chooseRetryNanos(failure, backoffNanos), deadlineNanos)
                        || !waitForRunningTasks(attempt, timeout, deadlineNanos) || !attempt.canRetry(exception)) {
                    attempt.addOmissionReason(exception);
                    throw exception;
                }
            } finally {
                attempt.endObservation();
            }
            backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
        }
    }

    private static boolean hasThreadState() {
        return STATE_CHECKS.stream().anyMatch(BooleanSupplier::getAsBoolean);
    }

    private static <T, E extends Throwable> T callWithPermit(
            ConcurrencyLimit limit, TransactionAttempt attempt, Work<T, E> work) throws E {
        long startNanos = System.nanoTime();
        try {
            return attempt.callWork(work);
        } catch (XalogException failure) {
            attempt.recordFailure(failure, null);
            throw failure;
        } finally {
            limit.releasePermit(attempt.isCongested(), System.nanoTime() - startNanos);
        }
    }

    /**
     * Returns whether they have ended. It does not wait for a queued task, which may need this thread. A task may also
     * be a loop that never ends, so the wait takes only a part of timeout.
     */
    private static boolean waitForRunningTasks(TransactionAttempt attempt, Duration timeout, long deadlineNanos) {
        long startNanos = System.nanoTime();
        while (attempt.hasRunningTasks()) {
            long nowNanos = System.nanoTime();
            if (nowNanos - startNanos > timeout.toNanos() / TASK_WAIT_DIVISOR
                    || !sleepUntil(nowNanos + FIRST_BACKOFF_NANOS, deadlineNanos)) {
                return false;
            }
        }
        return true;
    }

    private static long chooseRetryNanos(XalogException failure, long backoffNanos) {
        long adviceMicros = Integer.toUnsignedLong(failure.getError().getRetryAfterUs());
        return adviceMicros == 0 ? System.nanoTime() + ThreadLocalRandom.current().nextLong(backoffNanos)
                : failure.getArrivalNanos() + TimeUnit.MICROSECONDS.toNanos(adviceMicros);
    }

    /** Returns whether the next attempt may start. If too many threads wait, workFailure gets that reason. */
    private static boolean waitForRetry(
            XalogException failure, Exception workFailure, long retryNanos, long deadlineNanos) {
        RequestThreads threads = requestThreads;
        if (failure.getCode() == ErrorCode.ERROR_CODE_LOCK_CONFLICT && retryNanos - deadlineNanos < 0
                && !threads.tryWaitForTurn(retryNanos)) {
            workFailure.addSuppressed(new IllegalStateException(threads.describeRefusal(failure.getMessage())));
            return false;
        }
        return sleepUntil(retryNanos, deadlineNanos);
    }

    /** Returns false at once if the sleep would end after the deadline, or the thread is interrupted. */
    static boolean sleepUntil(long wakeNanos, long deadlineNanos) {
        while (wakeNanos - deadlineNanos < 0 && !Thread.currentThread().isInterrupted()) {
            long nowNanos = System.nanoTime();
            if (nowNanos - wakeNanos >= 0) {
                return nowNanos - deadlineNanos < 0;
            }
            // Thread.sleep rounds to milliseconds.
            LockSupport.parkNanos(wakeNanos - nowNanos);
        }
        return false;
    }
}
