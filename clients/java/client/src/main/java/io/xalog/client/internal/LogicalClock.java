package io.xalog.client.internal;

import java.util.concurrent.atomic.AtomicLong;

/** Orders this JVM's events. Unlike the system's clocks, it cannot step when the JVM resumes from a memory image. */
public final class LogicalClock {
    private static final AtomicLong TIME = new AtomicLong();

    private LogicalClock() {
    }

    /** The result is positive, and exceeds every earlier one of both methods. */
    public static long advanceTime() {
        return TIME.incrementAndGet();
    }

    public static long getTime() {
        return TIME.get();
    }
}
