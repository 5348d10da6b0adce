package io.xalog.benchmark;

import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;

/** What one generator, or the sum of several, has observed. Thread-safe. {@link Results} explains the fields. */
final class LoadTotals {
    final Timeline timeline;
    final LongAdder commitCount = new LongAdder();
    final LongAdder commitHash = new LongAdder();
    final LongAdder abortCount = new LongAdder();
    final LongAdder missedCount = new LongAdder();
    final LongAdder measuredSlotCount = new LongAdder();
    final LongAdder attemptCount = new LongAdder();
    final LongAdder cpuMicros = new LongAdder();
    final LongAdder jvmCpuMicros = new LongAdder();
    final LongAdder cleanedSegmentCount = new LongAdder();
    private final Settings settings;

    LoadTotals(Settings settings) {
        this.settings = settings;
        timeline = new Timeline(settings.nodeCount, settings.durationSeconds);
    }

    private List<LongAdder> listCounters() {
        return List.of(commitCount, commitHash, abortCount, missedCount, measuredSlotCount, attemptCount, cpuMicros,
                jvmCpuMicros, cleanedSegmentCount);
    }

    /** Returns one line, for {@link #addEncoded}. */
    String encode() {
        return listCounters().stream().map(counter -> counter + " ").collect(Collectors.joining()) + timeline.encode();
    }

    void addEncoded(String line) {
        Iterator<String> fields = List.of(line.strip().split(" ")).iterator();
        listCounters().forEach(counter -> counter.add(Long.parseLong(fields.next())));
        timeline.addEncoded(fields.next());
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
