package io.xalog.client.internal;

import java.lang.System.Logger.Level;
import java.util.function.BooleanSupplier;

/** The client's threads, none of which keeps the JVM running. */
public final class DaemonThreads {
    private static final System.Logger LOGGER = System.getLogger(DaemonThreads.class.getName());

    private DaemonThreads() {
    }

    public static Thread createThread(String name, Runnable task) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        return thread;
    }

    /**
     * Repeats task after intervalMillis until it returns true, or the thread is interrupted. A JVM may survive an
     * OutOfMemoryError, so no failure ends the loop.
     */
    public static void repeatTask(long intervalMillis, BooleanSupplier task) {
        for (boolean hasWarned = false;;) {
            try {
                try {
                    if (task.getAsBoolean()) {
                        return;
                    }
                } catch (RuntimeException | Error failure) {
                    LOGGER.log(hasWarned ? Level.DEBUG : Level.WARNING,
                            Thread.currentThread().getName() + " failed unexpectedly and will retry", failure);
                    hasWarned = true;
                }
            } catch (RuntimeException | Error loggingFailure) {
                // The heap may still be full.
            }
            try {
                Thread.sleep(intervalMillis);
            } catch (InterruptedException interruption) {
                return;
            } catch (OutOfMemoryError error) {
                // Thread.sleep allocates in some JDKs.
            }
        }
    }
}
