package io.xalog.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** What one generator, or the sum of several, has observed. Thread-safe. {@link Results} explains the fields. */
final class LoadTotals {
    private static final int MAX_ABORT_REASON_COUNT = 3;

    final Timeline timeline;
    final TimeShares coldTimes = new TimeShares();
    final TimeShares hotTimes = new TimeShares();
    final LongAdder commitCount = new LongAdder();
    final LongAdder commitHash = new LongAdder();
    final LongAdder abortCount = new LongAdder();
    final LongAdder missedCount = new LongAdder();
    final LongAdder measuredSlotCount = new LongAdder();
    final LongAdder attemptCount = new LongAdder();
    final LongAdder cpuMicros = new LongAdder();
    final LongAdder jvmCpuMicros = new LongAdder();
    final LongAdder cleanedSegmentCount = new LongAdder();
    final LongAdder compilationMillis = new LongAdder();
    final LongAdder collectionCount = new LongAdder();
    final LongAdder collectionMillis = new LongAdder();
    private final Queue<String> abortReasons = new ArrayBlockingQueue<>(MAX_ABORT_REASON_COUNT);
    /** By thread, the ID after its last recorded commit. */
    private final Map<Integer, Long> nextBookingIds = new HashMap<>();
    /** The same for the threads of killed JVMs, whose later bookings may or may not have committed. */
    private final Map<Integer, Long> firstUnreportedIds = new HashMap<>();
    private final Settings settings;

    LoadTotals(Settings settings) {
        this.settings = settings;
        timeline = new Timeline(settings.nodeCount, settings.durationSeconds);
    }

    private List<LongAdder> listCounters() {
        Stream<LongAdder> counters = Stream.of(commitCount, commitHash, abortCount, missedCount, measuredSlotCount,
                attemptCount, cpuMicros, jvmCpuMicros, cleanedSegmentCount, compilationMillis, collectionCount,
                collectionMillis);
        return Stream.concat(counters, Stream.of(coldTimes, hotTimes).flatMap(TimeShares::listCounters)).toList();
    }

    /** A thread's bookings have consecutive IDs, from this one. */
    static long getFirstBookingId(int threadNumber) {
        return (long) threadNumber << Integer.SIZE;
    }

    private static int getThreadNumber(long bookingId) {
        return (int) (bookingId >> Integer.SIZE);
    }

    synchronized void recordCommit(long bookingId) {
        if (firstUnreportedIds.isEmpty()) {
            commitCount.increment();
            commitHash.add(BranchWork.hashBookingId(bookingId));
            nextBookingIds.put(getThreadNumber(bookingId), bookingId + 1);
        }
    }

    /** Ignores later commits, so that a JVM can report its totals while its threads continue until its death. */
    synchronized void stopRecordingCommits(int firstThreadNumber) {
        for (int number = firstThreadNumber; number < firstThreadNumber + settings.threadCount; number++) {
            firstUnreportedIds.put(number, nextBookingIds.getOrDefault(number, getFirstBookingId(number)));
        }
    }

    synchronized boolean isUnreported(long bookingId) {
        return bookingId >= firstUnreportedIds.getOrDefault(getThreadNumber(bookingId), Long.MAX_VALUE);
    }

    /** Keeps only the first few. */
    void recordAbortReason(String time, Throwable failure) {
        // Narayana attaches the resource's exception as a suppressed one.
        Throwable cause = failure.getSuppressed().length > 0 ? failure.getSuppressed()[0] : failure;
        abortReasons.offer("aborted " + time + ": " + cause.getMessage());
    }

    /** Returns lines for the bookings' times, the JVMs, and each recorded abort. */
    String formatDetails() {
        return timeline.formatMedians() + "\nbookings without a hot row: " + coldTimes.formatLine()
                + "\nbookings with one: " + hotTimes.formatLine()
                + "\ncompilation=" + compilationMillis + "ms collections=" + collectionCount + " collection_time="
                + collectionMillis + "ms\n" + abortReasons.stream().map(reason -> reason + "\n").collect(joining());
    }

    /** Returns one line, for {@link #addEncoded}. */
    String encode() {
        return listCounters().stream().map(counter -> counter + " ").collect(joining()) + timeline.encode()
                + " " + firstUnreportedIds.size()
                + firstUnreportedIds.values().stream().map(id -> " " + id).collect(joining())
                + abortReasons.stream().map(reason -> " " + URLEncoder.encode(reason, UTF_8)).collect(joining());
    }

    void addEncoded(String line) {
        Iterator<String> fields = List.of(line.strip().split(" ")).iterator();
        listCounters().forEach(counter -> counter.add(Long.parseLong(fields.next())));
        timeline.addEncoded(fields.next());
        for (int count = Integer.parseInt(fields.next()); count > 0; count--) {
            long bookingId = Long.parseLong(fields.next());
            firstUnreportedIds.put(getThreadNumber(bookingId), bookingId);
        }
        fields.forEachRemaining(reason -> abortReasons.offer(URLDecoder.decode(reason, UTF_8)));
    }

    Results computeResults(long auditedCount, long syncMicros) {
        long measuredCount = timeline.sumLatencyMicros().getTotalCount();
        Histogram micros = settings.targetRate > 0 ? timeline.getScheduledLatencyMicros() : timeline.sumLatencyMicros();
        return new Results(settings, Math.round((double) measuredCount / settings.durationSeconds),
                micros.getValueAtPercentile(50) / 1e3, micros.getValueAtPercentile(99) / 1e3,
                micros.getValueAtPercentile(99.9) / 1e3, micros.getMaxValue() / 1e3,
                cpuMicros.sum() / Math.max(1, measuredCount), jvmCpuMicros.sum() / Math.max(1, measuredCount),
                abortCount.sum(), missedCount.sum(), auditedCount,
                (double) attemptCount.sum() / Math.max(1, commitCount.sum() + abortCount.sum()),
                measuredSlotCount.sum() / settings.durationSeconds, timeline.findLongestGapMillis(), syncMicros,
                timeline.getColdP99Micros() / 1e3, cleanedSegmentCount.sum());
    }
}
