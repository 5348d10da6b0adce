package io.xalog.client.internal.retry;

import java.util.Comparator;
import java.util.TreeSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Keeps half of a server's threads from waiting for their turns at locked keys. The backlog of a key that has more
 * writers than it can serve would otherwise take every thread. No node can prevent that: it sees only as many writers
 * as there are threads, and not the requests that queue for one. See journal/saturated-rows.md.
 */
public final class RequestThreads {
    /** Has no thread. */
    public static final RequestThreads NONE = new RequestThreads(1, () -> false);

    /** turnNanos is relative to originNanos, so that it compares without overflow. */
    private record Waiter(long turnNanos, long number, CountDownLatch refusal) {
    }

    private final int threadCount;
    private final BooleanSupplier isRequestThread;
    private final long originNanos = System.nanoTime();
    // The monitor guards the fields below, and is never held during a wait.
    private final TreeSet<Waiter> waiters =
            new TreeSet<>(Comparator.comparingLong(Waiter::turnNanos).thenComparingLong(Waiter::number));
    private long waiterCount;

    public RequestThreads(int threadCount, BooleanSupplier isRequestThread) {
        if (threadCount < 1) {
            throw new IllegalArgumentException("threadCount must be at least 1, but is " + threadCount);
        }
        this.threadCount = threadCount;
        this.isRequestThread = isRequestThread;
    }

    /**
     * Waits until turnNanos, or until an interruption. Returns false as soon as half of the threads wait for
     * earlier turns. So the longest backlog loses its newest work, and a brief conflict on another key is retried.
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
        waiters.add(waiter);
        if (waiters.size() > getMaxWaiterCount()) {
            waiters.pollLast().refusal().countDown();
        }
        return waiter;
    }

    private synchronized void removeWaiter(Waiter waiter) {
        waiters.remove(waiter);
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
