package io.xalog.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class ConcurrencyLimitTest {
    private static final int MAX_PERMIT_COUNT = 1000;

    private final AtomicLong clockNanos = new AtomicLong();
    private final ConcurrencyLimit limit = new ConcurrencyLimit(clockNanos::get);

    private int takeFreePermits() {
        return takeFreePermits(MAX_PERMIT_COUNT);
    }

    /** Returns how many permits needed no wait. */
    private int takeFreePermits(int maxCount) {
        for (int count = 0; count < maxCount; count++) {
            try {
                limit.acquirePermit(0, false, clockNanos.get());
            } catch (XalogException refusal) {
                assertEquals(ErrorCode.ERROR_CODE_OVERLOADED, refusal.getCode());
                return count;
            }
        }
        return maxCount;
    }

    private void reportCongestion() {
        for (int index = 0; index < 20; index++) {
            assertThrows(XalogException.class, () -> Retries.callTransaction(limit, Duration.ofMinutes(1), () -> {
                throw new XalogException(Error.newBuilder().setIsCongested(true).build(), true, null);
            }));
        }
    }

    @Test
    void congestionSetsALimitThatDoublesWhileAttemptsAreStalled() {
        reportCongestion();
        assertEquals(4, takeFreePermits());
        clockNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(300));
        assertEquals(32 - 4, takeFreePermits());
    }

    @Test
    void congestionOfASlowMinoritySetsNoLimit() {
        for (int index = 0; index <= 600; index++) {
            boolean isCongested = index >= 200 && index % 3 == 0;
            limit.acquirePermit(0, false, 0);
            limit.releasePermit(isCongested, TimeUnit.MILLISECONDS.toNanos(isCongested ? 50 : 2));
        }
        assertEquals(MAX_PERMIT_COUNT, takeFreePermits());
    }

    /** Runs a backlog of 1,000 threads in simulated time, and returns the mean number in flight at its end. */
    private double runBacklog(IntToLongFunction attemptMicrosByRunningCount) {
        PriorityQueue<long[]> endAndDuration = new PriorityQueue<>(Comparator.comparingLong(pair -> pair[0]));
        IntSummaryStatistics runningCounts = new IntSummaryStatistics();
        for (int index = 0; index < 10_000; index++) {
            for (int count = takeFreePermits(MAX_PERMIT_COUNT - endAndDuration.size()); count > 0; count--) {
                long nanos = 1000 * attemptMicrosByRunningCount.applyAsLong(endAndDuration.size() + 1);
                endAndDuration.add(new long[] {clockNanos.get() + nanos, nanos});
            }
            if (index >= 5000) {
                runningCounts.accept(endAndDuration.size());
            }
            long[] pair = endAndDuration.remove();
            clockNanos.set(pair[0]);
            limit.releasePermit(false, pair[1]);
        }
        endAndDuration.forEach(pair -> limit.releasePermit(false, pair[1]));
        return runningCounts.getAverage();
    }

    @Test
    void attemptsThatDelayEachOtherSetALimit() {
        double runningCount = runBacklog(count -> Math.max(3000, 200L * count));
        assertTrue(runningCount > 30 && runningCount < 130, "runningCount is " + runningCount);
    }

    @Test
    void attemptsThatBecomeSlowAtAnyConcurrencySetNoLastingLimit() {
        assertEquals(MAX_PERMIT_COUNT, runBacklog(count -> 2000));
        assertEquals(MAX_PERMIT_COUNT, runBacklog(count -> 200_000));
    }

    @Test
    void oldestWorkGoesFirstAndARetryCountsAsOneSecondYounger() throws Exception {
        reportCongestion();
        takeFreePermits();
        List<Long> admitted = new CopyOnWriteArrayList<>();
        List<Thread> threads = new ArrayList<>();
        for (long startNanos : new long[] {2, 0, 1, TimeUnit.SECONDS.toNanos(2)}) {
            Thread thread = new Thread(() -> {
                limit.acquirePermit(startNanos, startNanos == 0, Long.MAX_VALUE);
                admitted.add(startNanos);
                limit.releasePermit(true, 0);
            });
            thread.start();
            while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
                Thread.sleep(1);
            }
            threads.add(thread);
        }
        limit.releasePermit(true, 0);
        for (Thread thread : threads) {
            thread.join();
        }
        assertEquals(List.of(1L, 2L, 0L, TimeUnit.SECONDS.toNanos(2)), admitted);
    }
}
