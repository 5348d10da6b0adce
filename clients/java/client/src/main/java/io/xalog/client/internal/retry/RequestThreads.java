package io.xalog.client.internal.retry;

import java.util.Comparator;
import java.util.TreeSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Keeps half of a server's threads from waiting for their turns at locked keys. The backlog of a key that has more
 * writers than it can serve would otherwise take every thread. No node can prevent that: it sees only as many writers
 * as there are threads, and not the requests that queue for one. The limit applies only to a lasting backlog, so
 * that a burst waits instead of failing. See journal/saturated-rows.md.
 */
public final class RequestThreads {
    /** Has no thread. */
    public static final RequestThreads NONE = new RequestThreads(1, () -> false, System::nanoTime);
    private static final long LASTING_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(15);
    /** The difference is the longest gap in a backlog that does not lift the limit. */
    private static final long MAX_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(17);

    /** turnNanos is relative to originNanos, so that it compares without overflow. */
    private record Waiter(long turnNanos, long number, CountDownLatch refusal) {
    }

    private final int threadCount;
    private final BooleanSupplier isRequestThread;
    private final LongSupplier clock;
    private final long originNanos = System.nanoTime();
    // The monitor guards the fields below, and is never held during a wait.
    private final TreeSet<Waiter> waiters =
            new TreeSet<>(Comparator.comparingLong(Waiter::turnNanos).thenComparingLong(Waiter::number));
    private long waiterCount;
    /** The time in which over a quarter of the threads have waited, less the time in which they have not. */
    private long backlogNanos;
    private long lastUpdateNanos;

    /** clock measures a backlog's duration in nanoseconds. */
    public RequestThreads(int threadCount, BooleanSupplier isRequestThread, LongSupplier clock) {
        if (threadCount < 1) {
            throw new IllegalArgumentException("threadCount must be at least 1, but is " + threadCount);
        }
        this.threadCount = threadCount;
        this.isRequestThread = isRequestThread;
        this.clock = clock;
        lastUpdateNanos = clock.getAsLong();
    }

    /**
     * Waits until turnNanos, or an interruption. In a lasting backlog, returns false once half of the threads wait
     * for earlier turns. So the longest backlog loses its newest work, and another key's brief conflict is retried.
     */
    public boolean tryWaitForTurn(long turnNanos) {
        if (!isRequestThread.getAsBoolean()) {
            return true;
        }
        Waiter waiter = addWaiter(turnNanos);
        try {
            return !waiter.refusal().await(turnNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
            return true;
        } finally {
            removeWaiter(waiter);
        }
    }

    private synchronized Waiter addWaiter(long turnNanos) {
        Waiter waiter = new Waiter(turnNanos - originNanos, waiterCount++, new CountDownLatch(1));
        updateBacklog();
        waiters.add(waiter);
        if (backlogNanos >= LASTING_BACKLOG_NANOS && waiters.size() > getMaxWaiterCount()) {
            waiters.pollLast().refusal().countDown();
        }
        return waiter;
    }

    private synchronized void removeWaiter(Waiter waiter) {
        updateBacklog();
        waiters.remove(waiter);
    }

    /** Must precede each change of waiters. The threshold is below the limit, so that refusals do not end a backlog. */
    private void updateBacklog() {
        long nowNanos = clock.getAsLong();
        long elapsedNanos = nowNanos - lastUpdateNanos;
        lastUpdateNanos = nowNanos;
        backlogNanos = waiters.size() > threadCount / 4 ? Math.min(backlogNanos + elapsedNanos, MAX_BACKLOG_NANOS)
                : Math.max(backlogNanos - elapsedNanos, 0);
    }

    private int getMaxWaiterCount() {
        return Math.max(1, threadCount / 2);
    }

    /** conflictMessage is the node's, which names the key. */
    public String describeRefusal(String conflictMessage) {
        return "the attempt was not retried, because " + getMaxWaiterCount() + " of the " + threadCount
                + " request threads already wait for earlier turns at locked keys; its conflict was " + conflictMessage;
    }
}
