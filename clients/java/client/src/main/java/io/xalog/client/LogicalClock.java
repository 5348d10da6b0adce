package io.xalog.client;

import java.util.concurrent.atomic.AtomicLong;

/** Orders this JVM's events. Unlike the system's clocks, it cannot step when the JVM resumes from a memory image. */
final class LogicalClock {
    private static final AtomicLong TIME = new AtomicLong();

    private LogicalClock() {
    }

    /** The result is positive, and exceeds every earlier one of both methods. */
    static long advanceTime() {
        return TIME.incrementAndGet();
    }

    static long getTime() {
        return TIME.get();
    }
}
