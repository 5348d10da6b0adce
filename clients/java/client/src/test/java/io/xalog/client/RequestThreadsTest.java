package io.xalog.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.v1.Error;
import io.xalog.v1.ErrorCode;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RequestThreadsTest {
    private static final String THREAD_NAME = "request-of-RequestThreadsTest";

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

    @Test
    void latestTurnFailsOnceHalfOfTheThreadsWait() throws Exception {
        Retries.setRequestThreads(2, () -> Thread.currentThread().getName().equals(THREAD_NAME));
        ExecutorService pool = Executors.newFixedThreadPool(2, task -> new Thread(task, THREAD_NAME));
        try {
            CompletionService<Integer> requests = new ExecutorCompletionService<>(pool);
            Future<Integer> earlier = requests.submit(createWork(ErrorCode.ERROR_CODE_LOCK_CONFLICT, 200_000));
            Future<Integer> later = requests.submit(createWork(ErrorCode.ERROR_CODE_LOCK_CONFLICT, 400_000));
            assertSame(later, requests.take());
            assertRefused(later);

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
