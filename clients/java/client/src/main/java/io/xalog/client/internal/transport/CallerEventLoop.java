package io.xalog.client.internal.transport;

import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.ManualIoEventLoop;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.xalog.client.internal.DaemonThreads;
import java.lang.reflect.Field;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/**
 * An experiment, which the system property xalog.callerIo enables: a caller runs the event loop while nobody else does,
 * so it writes its requests and reads its responses without a wake-up. See journal/java-caller-io.md.
 */
public final class CallerEventLoop {
    /** Null without the property. */
    public static final CallerEventLoop INSTANCE = Boolean.getBoolean("xalog.callerIo") ? new CallerEventLoop() : null;
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final ManualIoEventLoop loop = new ManualIoEventLoop(null, NioIoHandler.newFactory());
    private final AtomicReference<Thread> owner = getOwnerField();
    private final ReentrantLock lock = new ReentrantLock();
    /** The callers that wait while another thread runs the loop. */
    private final AtomicInteger waiterCount = new AtomicInteger();
    private final Thread backgroundThread = DaemonThreads.createThread("xalog-network", this::runInBackground);
    private volatile boolean hasTasks;

    private CallerEventLoop() {
        owner.set(backgroundThread);
        backgroundThread.start();
    }

    @SuppressWarnings("unchecked")
    private AtomicReference<Thread> getOwnerField() {
        try {
            Field field = ManualIoEventLoop.class.getDeclaredField("owningThread");
            field.setAccessible(true);
            return (AtomicReference<Thread>) field.get(loop);
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException(exception);
        }
    }

    EventLoop getEventLoop() {
        return loop;
    }

    private boolean tryAcquireLoop() {
        if (lock.isHeldByCurrentThread() || !lock.tryLock()) {
            return false;
        }
        owner.set(Thread.currentThread());
        return true;
    }

    private void releaseLoop() {
        owner.set(null);
        lock.unlock();
        if (hasTasks || waiterCount.get() > 0) {
            LockSupport.unpark(backgroundThread);
        }
    }

    private void runStep(long timeoutNanos) {
        hasTasks = false;
        loop.run(timeoutNanos);
    }

    /** Returns false if another thread has the loop. */
    boolean tryRunTask(Runnable task) {
        if (hasTasks || !tryAcquireLoop()) {
            return false;
        }
        try {
            task.run();
        } finally {
            releaseLoop();
        }
        return true;
    }

    void reportTask() {
        hasTasks = true;
        if (!lock.isLocked()) {
            LockSupport.unpark(backgroundThread);
        }
    }

    /** Returns false at once if another thread has the loop, which then runs until future is done. */
    public boolean tryRunUntilDone(CompletableFuture<?> future, long timeoutNanos) {
        if (!tryAcquireLoop()) {
            waiterCount.incrementAndGet();
            future.whenComplete((result, failure) -> waiterCount.decrementAndGet());
            if (!lock.isLocked()) {
                LockSupport.unpark(backgroundThread);
            }
            return false;
        }
        try {
            long startNanos = System.nanoTime();
            while (!future.isDone() && System.nanoTime() - startNanos < timeoutNanos) {
                runStep(POLL_INTERVAL_NANOS);
            }
            return true;
        } finally {
            releaseLoop();
        }
    }

    private void runInBackground() {
        while (true) {
            if (tryAcquireLoop()) {
                try {
                    hasTasks = false;
                    loop.runNow();
                    while (waiterCount.get() > 0) {
                        runStep(POLL_INTERVAL_NANOS);
                    }
                } finally {
                    releaseLoop();
                }
            }
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
    }
}
