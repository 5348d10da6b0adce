package io.xalog.benchmark;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** When the bookings of the measurement committed, which shows the effect of a fault. Thread-safe. */
final class Timeline {
    private static final int MILLIS_PER_SECOND = 1000;
    /** Finer intervals would take 1.5 MB in each machine's result for 100 stores. */
    private static final int INTERVAL_MILLIS = 10;

    /** For each store, the intervals in which a booking that used it committed. */
    private final List<BitSet> commitTimes;
    /** For each second. */
    private final List<Histogram> latencyMicros;
    /** In an open loop, for each second, of every booking that was to start in it, whenever and however it ended. */
    private final List<Histogram> scheduledLatencyMicros;
    /** Of those among them that have no hot row. */
    private final Histogram coldLatencyMicros = new Histogram(2);

    Timeline(int nodeCount, int durationSeconds) {
        commitTimes = Stream.generate(BitSet::new).limit(nodeCount).toList();
        latencyMicros = Stream.generate(() -> new Histogram(2)).limit(durationSeconds).toList();
        scheduledLatencyMicros = Stream.generate(() -> new Histogram(2)).limit(durationSeconds).toList();
    }

    /** Ignores a commit outside the measurement. */
    synchronized void recordCommit(long elapsedMillis, long nodeList, long micros) {
        if (elapsedMillis >= 0 && elapsedMillis < getDurationMillis()) {
            latencyMicros.get((int) elapsedMillis / MILLIS_PER_SECOND).recordValue(micros);
            for (int branchIndex = 0; branchIndex < NodeList.getLength(nodeList); branchIndex++) {
                commitTimes.get(NodeList.getNodeIndex(nodeList, branchIndex))
                        .set((int) elapsedMillis / INTERVAL_MILLIS);
            }
        }
    }

    synchronized void recordScheduledBooking(int startSecond, boolean hasHotRow, long micros) {
        scheduledLatencyMicros.get(startSecond).recordValue(micros);
        if (!hasHotRow) {
            coldLatencyMicros.recordValue(micros);
        }
    }

    private Stream<Histogram> listHistograms() {
        return Stream.of(List.of(coldLatencyMicros), scheduledLatencyMicros, latencyMicros).flatMap(List::stream);
    }

    synchronized Histogram getScheduledLatencyMicros() {
        return sumHistograms(scheduledLatencyMicros);
    }

    synchronized long getColdP99Micros() {
        return coldLatencyMicros.getValueAtPercentile(99);
    }

    synchronized BurstReport createBurstReport(Settings settings) {
        return new BurstReport(scheduledLatencyMicros.stream().map(Histogram::copy).toList(),
                settings.burstStartSeconds, settings.burstStartSeconds + settings.burstSeconds,
                settings.deadlineMillis);
    }

    /** Returns one word, for {@link #addEncoded}. */
    synchronized String encode() {
        return Stream.concat(commitTimes.stream().map(BitSet::toByteArray), listHistograms().map(histogram -> {
            ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
            return Arrays.copyOf(buffer.array(), histogram.encodeIntoByteBuffer(buffer));
        })).map(HexFormat.of()::formatHex).collect(Collectors.joining(","));
    }

    synchronized void addEncoded(String text) {
        Iterator<byte[]> parts = Stream.of(text.split(",")).map(HexFormat.of()::parseHex).iterator();
        commitTimes.forEach(times -> times.or(BitSet.valueOf(parts.next())));
        listHistograms().forEach(sum -> sum.add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(parts.next()), 0)));
    }

    synchronized Histogram sumLatencyMicros() {
        return sumHistograms(latencyMicros);
    }

    private static Histogram sumHistograms(List<Histogram> histograms) {
        Histogram sum = new Histogram(2);
        histograms.forEach(sum::add);
        return sum;
    }

    /** The longest interval in which some store had no commit, including those at the start and the end. */
    synchronized int findLongestGapMillis() {
        int longestGap = 0;
        for (BitSet times : commitTimes) {
            int previousTime = 0;
            for (int time : times.stream().map(interval -> interval * INTERVAL_MILLIS).toArray()) {
                longestGap = Math.max(longestGap, time - previousTime);
                previousTime = time;
            }
            longestGap = Math.max(longestGap, getDurationMillis() - previousTime);
        }
        return longestGap;
    }

    /** Returns two lines. */
    synchronized String formatSeconds() {
        return "bookings in each second: " + joinSeconds(second -> Long.toString(second.getTotalCount()))
                + "\np99 in each second, ms: "
                + joinSeconds(second -> formatMillis(second, 99));
    }

    synchronized String formatMedians() {
        return "p50 in each second, ms: " + joinSeconds(second -> formatMillis(second, 50));
    }

    private static String formatMillis(Histogram micros, double percentile) {
        return String.format(Locale.ROOT, "%.1f", micros.getValueAtPercentile(percentile) / 1e3);
    }

    private String joinSeconds(Function<Histogram, String> format) {
        return latencyMicros.stream().map(format).collect(Collectors.joining(" "));
    }

    private int getDurationMillis() {
        return latencyMicros.size() * MILLIS_PER_SECOND;
    }
}
