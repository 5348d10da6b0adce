package io.xalog.client.internal.retry;

import io.xalog.client.internal.Failures;
import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Limits the attempts in flight while the nodes report congestion. Conflicts grow with the square of the transactions
 * in flight, so a backlog waits here, before its transactions begin. Without congestion there is no limit. The rules
 * and constants are those of the Rust client's concurrency_limit.rs; see journal/congestion.md.
 */
public final class ConcurrencyLimit {
    private static final double MIN_LIMIT = 4;
    private static final double LIMIT_INCREMENT = 0.1;
    private static final double CONGESTION_THRESHOLD = 2 * LIMIT_INCREMENT;
    private static final double CONGESTION_SAMPLE_COUNT = 64;
    private static final long SLOW_ATTEMPT_RATIO = 4;
    private static final long DOUBLING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long RETRY_QUEUE_PENALTY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Waiter(long positionNanos, long number, Thread thread, AtomicBoolean isAdmitted) {
    }

    private final LongSupplier clock;
    // The monitor guards the fields below, and is never held during a wait.
    private final TreeSet<Waiter> waiters =
            new TreeSet<>(Comparator.comparingLong(Waiter::positionNanos).thenComparingLong(Waiter::number));
    private long waiterCount;
    private double limit = Double.POSITIVE_INFINITY;
    private int runningCount;
    /** A moving average of the share of attempts that ended with Error.is_congested. */
    private double congestedRatio;
    /** A running 33rd percentile of the attempts' durations. */
    private long typicalNanos = TimeUnit.MILLISECONDS.toNanos(100);
    /** When the limit doubles, unless an attempt reports congestion first. */
    private long doublingNanos;

    /** clock is System.nanoTime, except in tests. */
    public ConcurrencyLimit(LongSupplier clock) {
        this.clock = clock;
    }

    /**
     * Waits for at most half of the time until deadlineNanos, so that admitted work can still finish. Throws
     * OVERLOADED after that, or at an interruption. Otherwise {@link #releasePermit} must follow. startNanos is that of
     * the first attempt. The oldest work goes first, but a retry counts as younger, because its key is contended.
     */
    public void acquirePermit(long startNanos, boolean isRetry, long deadlineNanos) {
        Waiter waiter = acquireOrEnqueue(startNanos + (isRetry ? RETRY_QUEUE_PENALTY_NANOS : 0));
        if (waiter == null) {
            return;
        }
        long arrivalNanos = clock.getAsLong();
        long maxWaitNanos = (deadlineNanos - arrivalNanos) / 2;
        long elapsedNanos = 0;
        while (!checkAdmission(waiter, elapsedNanos, maxWaitNanos)) {
            // The wake-ups apply the doublings. Their intervals grow, so that a long queue costs few.
            LockSupport.parkNanos(
                    this, Math.min(Math.max(elapsedNanos / 2, DOUBLING_INTERVAL_NANOS), maxWaitNanos - elapsedNanos));
            elapsedNanos = clock.getAsLong() - arrivalNanos;
        }
    }

    /** Returns null if the caller has a permit. */
    private synchronized Waiter acquireOrEnqueue(long positionNanos) {
        if (waiters.isEmpty() && runningCount < limit) {
            runningCount++;
            return null;
        }
        Waiter waiter = new Waiter(positionNanos, waiterCount++, Thread.currentThread(), new AtomicBoolean());
        waiters.add(waiter);
        return waiter;
    }

    private boolean checkAdmission(Waiter waiter, long elapsedNanos, long maxWaitNanos) {
        if (!waiter.isAdmitted().get()) {
            admitWaiters().forEach(LockSupport::unpark);
            if (elapsedNanos >= maxWaitNanos || Thread.currentThread().isInterrupted()) {
                refuseUnlessAdmitted(waiter, elapsedNanos);
            }
        }
        return waiter.isAdmitted().get();
    }

    private synchronized void refuseUnlessAdmitted(Waiter waiter, long elapsedNanos) {
        if (!waiters.remove(waiter)) {
            return;
        }
        String message = "lock conflicts have reduced this client's concurrency limit to " + (long) Math.ceil(limit)
                + ", and the attempt was not admitted within " + TimeUnit.NANOSECONDS.toMillis(elapsedNanos) + " ms";
        Error.Builder error = Error.newBuilder().setCode(ErrorCode.ERROR_CODE_OVERLOADED).setRetryable(true);
        throw Failures.createException(error.setMessage(message).build(), false, null);
    }

    public void releasePermit(boolean hasCongestionError, long attemptNanos) {
        finishAttempt(hasCongestionError, attemptNanos).forEach(LockSupport::unpark);
    }

    private synchronized List<Thread> finishAttempt(boolean hasCongestionError, long attemptNanos) {
        // A slow store that a minority of the attempts use must not limit the others.
        boolean isCongested = hasCongestionError && attemptNanos <= SLOW_ATTEMPT_RATIO * typicalNanos;
        typicalNanos += attemptNanos > typicalNanos ? typicalNanos / 32 + 1000 : -typicalNanos / 16;
        congestedRatio += ((isCongested ? 1 : 0) - congestedRatio) / CONGESTION_SAMPLE_COUNT;
        if (isCongested) {
            if (congestedRatio > CONGESTION_THRESHOLD) {
                limit = Math.min(limit, runningCount);
            }
            limit = Math.max(limit - 1, MIN_LIMIT);
            doublingNanos = clock.getAsLong() + DOUBLING_INTERVAL_NANOS;
        } else {
            limit += LIMIT_INCREMENT * (1 + MIN_LIMIT / limit);
        }
        runningCount--;
        return admitWaiters();
    }

    /** The caller wakes the returned threads outside the monitor, because one of them may preempt it. */
    private synchronized List<Thread> admitWaiters() {
        // Attempts that wait for a stalled node report nothing, and must not keep the others out.
        while (Double.isFinite(limit) && clock.getAsLong() - doublingNanos >= 0) {
            limit *= 2;
            doublingNanos += DOUBLING_INTERVAL_NANOS;
        }
        List<Thread> threads = new ArrayList<>(0);
        while (runningCount < limit && !waiters.isEmpty()) {
            runningCount++;
            Waiter waiter = waiters.pollFirst();
            waiter.isAdmitted().set(true);
            threads.add(waiter.thread());
        }
        return threads;
    }
}
