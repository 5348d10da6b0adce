package io.xalog.client.internal;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Waits on an application's thread. In a ForkJoinPool, as in a parallel stream, CompletableFuture's own waits start a
 * spare thread. At the pool's limit they throw RejectedExecutionException instead, although the request is sent.
 */
public final class Futures {
    private Futures() {
    }

    /** Like {@link CompletableFuture#join}. */
    public static <T> T joinFuture(CompletableFuture<T> future) {
        if (!future.isDone()) {
            createSignal(future).acquireUninterruptibly();
        }
        return future.join();
    }

    /** Returns whether future is done, with a result or a failure. */
    public static boolean waitUntilDone(CompletableFuture<?> future, long timeoutNanos) throws InterruptedException {
        return future.isDone() || createSignal(future).tryAcquire(timeoutNanos, TimeUnit.NANOSECONDS);
    }

    private static Semaphore createSignal(CompletableFuture<?> future) {
        Semaphore signal = new Semaphore(0);
        future.handle((result, failure) -> {
            signal.release();
            return null;
        });
        return signal;
    }
}
