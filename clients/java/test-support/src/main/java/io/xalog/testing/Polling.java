package io.xalog.testing;

import java.time.Duration;
import java.util.concurrent.Callable;

/** Waits for a condition that another process or thread brings about. */
public final class Polling {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final long INTERVAL_MILLIS = 25;

    private Polling() {
    }

    public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        long startNanos = System.nanoTime();
        while (!condition.call()) {
            if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
                throw new AssertionError("timed out after " + TIMEOUT.toSeconds() + " s waiting until " + description);
            }
            Thread.sleep(INTERVAL_MILLIS);
        }
    }
}
