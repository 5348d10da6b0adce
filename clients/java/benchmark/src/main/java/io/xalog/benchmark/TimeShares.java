package io.xalog.benchmark;

import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Where the time of one class of bookings went, during the measurement. Thread-safe. */
final class TimeShares {
    /** One booking's times, in nanoseconds. */
    static final class Trace {
        private final long intendedStartNanos;
        private final long startNanos;
        private long admissionNanos;
        private long attemptNanos;
        private int attemptCount;

        Trace(long intendedStartNanos, long startNanos) {
            this.intendedStartNanos = intendedStartNanos;
            this.startNanos = startNanos;
        }

        void recordAttempt(long attemptStartNanos, long attemptEndNanos) {
            admissionNanos = attemptCount++ == 0 ? attemptStartNanos - startNanos : admissionNanos;
            attemptNanos += attemptEndNanos - attemptStartNanos;
        }
    }

    private final LongAdder bookingCount = new LongAdder();
    private final LongAdder abortCount = new LongAdder();
    private final LongAdder attemptCount = new LongAdder();
    private final LongAdder threadWaitNanos = new LongAdder();
    private final LongAdder admissionNanos = new LongAdder();
    private final LongAdder attemptNanos = new LongAdder();
    private final LongAdder retryWaitNanos = new LongAdder();

    void recordBooking(Trace trace, long endNanos, boolean isCommitted) {
        long firstWaitNanos = trace.attemptCount == 0 ? endNanos - trace.startNanos : trace.admissionNanos;
        bookingCount.increment();
        abortCount.add(isCommitted ? 0 : 1);
        attemptCount.add(trace.attemptCount);
        threadWaitNanos.add(trace.startNanos - trace.intendedStartNanos);
        admissionNanos.add(firstWaitNanos);
        attemptNanos.add(trace.attemptNanos);
        retryWaitNanos.add(endNanos - trace.startNanos - firstWaitNanos - trace.attemptNanos);
    }

    Stream<LongAdder> listCounters() {
        return Stream.of(bookingCount, abortCount, attemptCount, threadWaitNanos, admissionNanos, attemptNanos,
                retryWaitNanos);
    }

    String formatLine() {
        double count = Math.max(1, bookingCount.sum());
        List<Double> millis = Stream.of(threadWaitNanos, admissionNanos, attemptNanos, retryWaitNanos)
                .map(nanos -> nanos.sum() / count / 1e6).toList();
        return String.format(Locale.ROOT, "%d, of which %d aborted; mean ms: %.2f for a thread, %.2f for the"
                        + " concurrency limit, %.2f in %.2f attempts, %.2f between them",
                bookingCount.sum(), abortCount.sum(), millis.get(0), millis.get(1), millis.get(2),
                attemptCount.sum() / count, millis.get(3));
    }
}
