package io.xalog.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.xalog.client.internal.retry.ConcurrencyLimit;
import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ConcurrencyLimitTest {
    private static final int MAX_PERMIT_COUNT = 1000;

    private final AtomicLong clockNanos = new AtomicLong();
    private final ConcurrencyLimit limit = new ConcurrencyLimit(clockNanos::get);

    /** Returns how many permits needed no wait. */
    private int takeFreePermits() {
        for (int count = 0; count < MAX_PERMIT_COUNT; count++) {
            try {
                limit.acquirePermit(0, false, clockNanos.get());
            } catch (XalogException refusal) {
                assertEquals(ErrorCode.ERROR_CODE_OVERLOADED, refusal.getCode());
                return count;
            }
        }
        return MAX_PERMIT_COUNT;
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
