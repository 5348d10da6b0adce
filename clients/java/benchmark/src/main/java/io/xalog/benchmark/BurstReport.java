package io.xalog.benchmark;

import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;

/**
 * The effect of a burst. latencyMicros has, for each second, every booking that was to start in it. The burst is from
 * startSecond, which is positive, to endSecond.
 */
record BurstReport(List<Histogram> latencyMicros, int startSecond, int endSecond, int deadlineMillis) {
    private static final int MAX_NORMAL_P99_RATIO = 3;

    /** The burst's bookings that committed within the deadline, for each of its seconds. */
    long computeGoodput() {
        long deadlineMicros = TimeUnit.MILLISECONDS.toMicros(deadlineMillis);
        return latencyMicros.subList(startSecond, endSecond).stream()
                .mapToLong(second -> second.getCountBetweenValues(0, deadlineMicros)).sum() / (endSecond - startSecond);
    }

    /** The median over the seconds before the burst. */
    long computeNormalP99Micros() {
        return computeMedianP99Micros(0, startSecond);
    }

    /**
     * The seconds from the burst's end to the first one whose p99, and the median p99 from it on, are normal. Returns
     * -1 if there is none, or if p99 exceeded the deadline before the burst.
     */
    int findRecoverySeconds() {
        if (computeNormalP99Micros() > TimeUnit.MILLISECONDS.toMicros(deadlineMillis)) {
            return -1;
        }
        long maxMicros = MAX_NORMAL_P99_RATIO * computeNormalP99Micros();
        for (int second = endSecond; second < latencyMicros.size(); second++) {
            if (computeMedianP99Micros(second, second + 1) <= maxMicros
                    && computeMedianP99Micros(second, latencyMicros.size()) <= maxMicros) {
                return second - endSecond;
            }
        }
        return -1;
    }

    private long computeMedianP99Micros(int fromSecond, int toSecond) {
        return latencyMicros.subList(fromSecond, toSecond).stream().mapToLong(second -> second.getValueAtPercentile(99))
                .sorted().toArray()[(toSecond - fromSecond) / 2];
    }

    /** Returns two lines. */
    String formatLines() {
        int recoverySeconds = findRecoverySeconds();
        return String.format(Locale.ROOT,
                "p99 by intended start, ms: %s%nburst: goodput=%d/s normal_p99=%.1fms recovery=%s",
                latencyMicros.stream().map(second -> Long.toString(second.getValueAtPercentile(99) / 1000))
                        .collect(Collectors.joining(" ")),
                computeGoodput(), computeNormalP99Micros() / 1e3, recoverySeconds < 0 ? "none" : recoverySeconds + "s");
    }
}
