package io.xalog.benchmark;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.GsonBuilder;
import java.util.Locale;

/**
 * One run's results. The CPU times are for each committed booking: of all processes, and of the JVMs alone.
 * missedCount is the number of bookings that an overloaded open loop never started. cleanedSegmentCount is that of
 * the xalog stores that the benchmark started, during the measurement. The other counts include the warm-up.
 * coldP99Millis is that of an open loop's bookings without a hot row.
 */
record Results(Settings settings, long bookingsPerSecond, double p50Millis, double p99Millis, double p999Millis,
        double maxMillis, long cpuMicros, long jvmCpuMicros, long abortedCount, long missedCount, long auditedCount,
        double attemptsPerBooking, long slotsPerSecond, int longestGapMillis, long syncMicros, double coldP99Millis,
        long cleanedSegmentCount) {
    String formatJson() {
        return new GsonBuilder().setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
                .disableHtmlEscaping().create().toJson(this);
    }

    String formatSummary() {
        return String.format(Locale.ROOT,
                "%s %s=%d zipf=%.1f threads=%dx%d: %d bookings/s p50=%.1fms p99=%.1fms cpu=%dus aborted=%d"
                        + " sailing=%d/s audited=%d sync=%dus longest_gap=%dms jvm_cpu=%dus attempts=%.2f missed=%d"
                        + " cleaned=%s cold=%.1fms",
                settings.backend, settings.usesGroups ? "groups" : "nodes", settings.nodeCount, settings.zipfExponent,
                settings.jvmCount, settings.threadCount, bookingsPerSecond, p50Millis, p99Millis, cpuMicros,
                abortedCount, slotsPerSecond, auditedCount, syncMicros, longestGapMillis, jvmCpuMicros,
                attemptsPerBooking, missedCount, settings.endpoints.isEmpty() ? cleanedSegmentCount : "unknown",
                coldP99Millis);
    }
}
