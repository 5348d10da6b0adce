package io.xalog.client.internal.transport;

import java.util.concurrent.TimeUnit;

/**
 * A moving average of the time from a branch's request to its successful response. It decides whether a store's
 * branches run before their siblings, by the Rust coordinator's rule; see journal/slow-store.md.
 */
public final class StoreLatency {
    private static final long SAMPLE_COUNT = 16;
    private static final long SLOW_RATIO = 4;
    private static final long MIN_SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private volatile long averageNanos;

    /** A lost update only drops one sample. */
    void recordLatency(long latencyNanos) {
        averageNanos += (latencyNanos - averageNanos) / SAMPLE_COUNT;
    }

    long getAverageNanos() {
        return averageNanos;
    }

    public static boolean isMuchFaster(long latencyNanos, long otherNanos) {
        return otherNanos >= MIN_SLOW_NANOS && otherNanos / SLOW_RATIO >= latencyNanos;
    }
}
