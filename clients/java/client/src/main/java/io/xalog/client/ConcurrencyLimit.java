package io.xalog.client;

import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;
import java.util.Comparator;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Limits the attempts in flight while the nodes report congestion. Conflicts grow with the square of the transactions
 * in flight, so a backlog waits here, before its transactions begin. Without congestion there is no limit. The rules
 * and constants are those of the Rust client's concurrency_limit.rs; see journal/congestion.md.
 */
final class ConcurrencyLimit {
    private static final double MIN_LIMIT = 4;
    private static final double LIMIT_INCREMENT = Double.parseDouble(System.getenv().getOrDefault("XALOG_INCREMENT",
            "0.1"));
    private static final double CONGESTION_THRESHOLD = 2 * LIMIT_INCREMENT;
    private static final double CONGESTION_SAMPLE_COUNT = 64;
    private static final long DOUBLING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** startNanos is that of the first attempt. */
    private record Waiter(long startNanos, long number, Thread thread) {
    }

    private final LongSupplier clock;
    // The monitor guards the fields below, and is never held during a wait.
    private final TreeSet<Waiter> waiters =
            new TreeSet<>(Comparator.comparingLong(Waiter::startNanos).thenComparingLong(Waiter::number));
    private long waiterCount;
    private double limit = Double.POSITIVE_INFINITY;
    private int runningCount;
    /** A moving average of the share of attempts that ended with Error.is_congested. */
    private double congestedRatio;
    /** When the limit doubles, unless an attempt reports congestion first. */
    private long doublingNanos;

    /** clock is System.nanoTime, except in tests. */
    ConcurrencyLimit(LongSupplier clock) {
        this.clock = clock;
    }

    /**
     * Waits for at most half of the time until deadlineNanos, so that admitted work can still finish. Throws
     * OVERLOADED after that, or at an interruption. Otherwise {@link #releasePermit} must follow.
     */
    void acquirePermit(long startNanos, long deadlineNanos) {
        Waiter waiter = acquireOrEnqueue(startNanos);
        if (waiter == null) {
            return;
        }
        long arrivalNanos = clock.getAsLong();
        long maxWaitNanos = (deadlineNanos - arrivalNanos) / 2;
        long elapsedNanos = 0;
        do {
            // The wake-ups apply the doublings. Their intervals grow, so that a long queue costs few.
            LockSupport.parkNanos(
                    this, Math.min(Math.max(elapsedNanos / 2, DOUBLING_INTERVAL_NANOS), maxWaitNanos - elapsedNanos));
            elapsedNanos = clock.getAsLong() - arrivalNanos;
        } while (!checkAdmission(waiter, elapsedNanos, maxWaitNanos));
    }

    /** Returns null if the caller has a permit. */
    private synchronized Waiter acquireOrEnqueue(long startNanos) {
        admitWaiters();
        if (runningCount < limit) {
            runningCount++;
            return null;
        }
        Waiter waiter = new Waiter(startNanos, waiterCount++, Thread.currentThread());
        waiters.add(waiter);
        return waiter;
    }

    private synchronized boolean checkAdmission(Waiter waiter, long elapsedNanos, long maxWaitNanos) {
        admitWaiters();
        if (!waiters.contains(waiter)) {
            return true;
        }
        if (elapsedNanos < maxWaitNanos && !Thread.currentThread().isInterrupted()) {
            return false;
        }
        waiters.remove(waiter);
        String message = "lock conflicts have reduced this client's concurrency limit to " + (long) Math.ceil(limit)
                + ", and the attempt was not admitted within " + TimeUnit.NANOSECONDS.toMillis(elapsedNanos) + " ms";
        Error.Builder error = Error.newBuilder().setCode(ErrorCode.ERROR_CODE_OVERLOADED).setRetryable(true);
        throw new XalogException(error.setMessage(message).build(), false, null);
    }

    synchronized void releasePermit(boolean isCongested) {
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
        admitWaiters();
    }

    private void admitWaiters() {
        // Attempts that wait for a stalled node report nothing, and must not keep the others out.
        while (Double.isFinite(limit) && clock.getAsLong() - doublingNanos >= 0) {
            limit *= 2;
            doublingNanos += DOUBLING_INTERVAL_NANOS;
        }
        while (runningCount < limit && !waiters.isEmpty()) {
            runningCount++;
            LockSupport.unpark(waiters.pollFirst().thread());
        }
    }
}
