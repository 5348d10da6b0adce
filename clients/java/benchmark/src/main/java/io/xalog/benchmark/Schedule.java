package io.xalog.benchmark;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The intended start times of one JVM's bookings in an open loop, evenly spaced, as values of System.nanoTime. */
final class Schedule {
    /** A cold JVM is slow, and its backlog must not extend into the measurement. */
    private static final long MAX_WARMUP_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final long firstStartNanos;
    private final double intervalNanos;
    private final AtomicLong nextIndex = new AtomicLong();

    /** rate is in bookings a second. */
    Schedule(long firstStartNanos, double rate) {
        this.firstStartNanos = firstStartNanos;
        intervalNanos = TimeUnit.SECONDS.toNanos(1) / rate;
    }

    /** Returns each start time once, however late the caller is. */
    long takeStartNanos() {
        return firstStartNanos + (long) (nextIndex.getAndIncrement() * intervalNanos);
    }

    /** Only for the warm-up. */
    void skipBacklog(long nowNanos) {
        long firstIndex = (long) ((nowNanos - MAX_WARMUP_BACKLOG_NANOS - firstStartNanos) / intervalNanos);
        nextIndex.accumulateAndGet(firstIndex, Math::max);
    }
}
