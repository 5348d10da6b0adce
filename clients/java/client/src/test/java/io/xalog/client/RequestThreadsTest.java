package io.xalog.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.client.internal.retry.RequestThreads;
import io.xalog.testing.Polling;
import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RequestThreadsTest {
    private static final String THREAD_NAME = "request-of-RequestThreadsTest";

    private final AtomicLong clockNanos = new AtomicLong();

    private void advanceClock(int seconds) {
        clockNanos.addAndGet(TimeUnit.SECONDS.toNanos(seconds));
    }

    /** An interruption ends the wait. */
    private static Thread startWaiter(Runnable task) throws Exception {
        Thread thread = new Thread(task, THREAD_NAME);
        thread.setDaemon(true);
        thread.start();
        Polling.waitUntil("the thread waits", () -> thread.getState() == Thread.State.TIMED_WAITING);
        return thread;
    }

    /** Its first attempt fails with that advice, and it returns the number of attempts. */
    private static Callable<Integer> createWork(ErrorCode code, int adviceMillis) {
        AtomicInteger attemptCount = new AtomicInteger();
        Error error = Error.newBuilder().setCode(code).setRetryable(true).setMessage("key \"hot\" is locked")
                .setRetryAfterUs(1000 * adviceMillis).build();
        return () -> Retries.callTransaction(Duration.ofMinutes(10), () -> {
            if (attemptCount.incrementAndGet() == 1) {
                throw new XalogException(error, true, null);
            }
            return attemptCount.get();
        });
    }

    private static void assertRefused(Future<Integer> result) {
        Throwable failure = assertThrows(ExecutionException.class, result::get).getCause();
        assertEquals(ErrorCode.ERROR_CODE_LOCK_CONFLICT, ((XalogException) failure).getCode());
        String reason = failure.getSuppressed()[0].getMessage();
        assertTrue(reason.matches(".* 1 of the 2 request threads .*key \"hot\" is locked"), reason);
    }

    /** Fills half of four threads for that time, and returns whether a third thread is then refused. */
    private boolean isLimitedAfterBacklog(RequestThreads threads, int backlogSeconds) throws Exception {
        Runnable wait = () -> threads.tryWaitForTurn(System.nanoTime() + TimeUnit.MINUTES.toNanos(5));
        Thread first = startWaiter(wait);
        Thread second = startWaiter(wait);
        advanceClock(backlogSeconds);
        Thread last = new Thread(wait);
        last.start();
        Polling.waitUntil("the last thread waits or is refused",
                () -> last.getState() == Thread.State.TIMED_WAITING || !last.isAlive());
        boolean isLimited = !last.isAlive();
        for (Thread waiter : List.of(first, second, last)) {
            waiter.interrupt();
            waiter.join();
        }
        return isLimited;
    }

    @Test
    void onlyALastingBacklogIsLimited() throws Exception {
        RequestThreads threads = new RequestThreads(4, () -> true, clockNanos::get);
        advanceClock(100);
        assertFalse(isLimitedAfterBacklog(threads, 14));
        advanceClock(14);
        assertFalse(isLimitedAfterBacklog(threads, 14));
        assertTrue(isLimitedAfterBacklog(threads, 100));
        advanceClock(1);
        assertTrue(isLimitedAfterBacklog(threads, 0));
        advanceClock(16);
        assertFalse(isLimitedAfterBacklog(threads, 14));
    }

    @Test
    void latestTurnFailsOnceHalfOfTheThreadsWait() throws Exception {
        Retries.setRequestThreads(
                new RequestThreads(2, () -> Thread.currentThread().getName().equals(THREAD_NAME), clockNanos::get));
        ExecutorService pool = Executors.newFixedThreadPool(1, task -> new Thread(task, THREAD_NAME));
        try {
            FutureTask<Integer> earlier = new FutureTask<>(createWork(ErrorCode.ERROR_CODE_LOCK_CONFLICT, 200_000));
            startWaiter(earlier);
            advanceClock(15);
            assertRefused(pool.submit(createWork(ErrorCode.ERROR_CODE_LOCK_CONFLICT, 400_000)));

            // Neither another error nor another thread counts.
            assertEquals(2, pool.submit(createWork(ErrorCode.ERROR_CODE_UNAVAILABLE, 1)).get());
            assertEquals(2, createWork(ErrorCode.ERROR_CODE_LOCK_CONFLICT, 1).call());
            assertFalse(earlier.isDone());

            assertEquals(2, pool.submit(createWork(ErrorCode.ERROR_CODE_LOCK_CONFLICT, 1)).get());
            assertRefused(earlier);
        } finally {
            pool.shutdownNow();
        }
    }
}
