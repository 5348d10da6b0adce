package io.xalog.client.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The transactions that a log has seen begin, as ranges of the sequence numbers in their IDs. A missing decision
 * permits a rollback only for these. A transaction is durably in a range before its first prepare, so after a crash the
 * ranges contain every orphan. A new log, or a copy, lacks all that began after it was created or copied, except for
 * the numbers that a busy JVM had reserved: as many as it was using in 10 ms. See journal/java-two-phase-cost.md.
 *
 * <p>A series is a set of IDs whose sequence numbers increase with time. Each run has one range for each series.
 */
public final class TransactionRanges {
    private static final String KEY_PREFIX = "range/";
    /** An earlier client's import estimated this range from clock times, so it is no evidence. */
    private static final String IMPORTED_KEY_SUFFIX = "imported";
    private static final long RESERVATION_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Both bounds are inclusive. */
    private record Range(long first, long last) {
        static Range decodeRange(byte[] value) {
            ByteBuffer input = ByteBuffer.wrap(value);
            return new Range(input.getLong(), input.getLong());
        }

        byte[] encodeRange() {
            return ByteBuffer.allocate(2 * Long.BYTES).putLong(first).putLong(last).array();
        }

        Range mergeRange(Range other) {
            return new Range(Math.min(first, other.first), Math.max(last, other.last));
        }

        boolean containsNumber(long sequenceNumber) {
            return first <= sequenceNumber && sequenceNumber <= last;
        }
    }

    /** This run's part of one series. */
    private static final class CurrentRange {
        private Range usedRange;
        /** That of the latest batch, which may still be in progress. Null before the first. */
        private Range writtenRange;
        private long reservedCount;
        private long sampleNumber;
        private long sampleNanos;

        CurrentRange(long firstNumber, long nowNanos) {
            usedRange = new Range(firstNumber, firstNumber);
            sampleNumber = firstNumber;
            sampleNanos = nowNanos;
        }

        /** Every later batch contains sequenceNumber. Returns whether the latest one does too. */
        synchronized boolean addNumber(long sequenceNumber) {
            usedRange = usedRange.mergeRange(new Range(sequenceNumber, sequenceNumber));
            return writtenRange != null && writtenRange.containsNumber(sequenceNumber);
        }

        /** For the next batch. The reservation follows the rate, so an idle log withdraws it. */
        synchronized Range reserveNumbers(long nowNanos) {
            if (nowNanos - sampleNanos >= RESERVATION_NANOS) {
                reservedCount = (usedRange.last() - sampleNumber) * RESERVATION_NANOS / (nowNanos - sampleNanos);
                sampleNumber = usedRange.last();
                sampleNanos = nowNanos;
            }
            writtenRange = new Range(usedRange.first(), usedRange.last() + reservedCount);
            return writtenRange;
        }
    }

    private final DecisionLog log;
    private final LongSupplier clockNanos;
    private final String keySuffix = HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    /** By their keys in the log. */
    private final Map<String, CurrentRange> currentRanges = new ConcurrentHashMap<>();

    public TransactionRanges(DecisionLog log) {
        this(log, System::nanoTime);
    }

    TransactionRanges(DecisionLog log, LongSupplier clockNanos) {
        this.log = log;
        this.clockNanos = clockNanos;
        log.addChangeSource(changes -> currentRanges.forEach((key, range) -> {
            byte[] value = range.reserveNumbers(clockNanos.getAsLong()).encodeRange();
            if (!Arrays.equals(value, log.findRecord(key))) {
                changes.put(key, value);
            }
        }));
    }

    /** Does not wait. The log's next batch includes the transaction, which often saves a sync of its own. */
    public void addTransaction(String series, long sequenceNumber) {
        addNumber(buildCurrentKey(series), sequenceNumber);
    }

    private boolean addNumber(String key, long sequenceNumber) {
        return currentRanges.computeIfAbsent(key, absent -> new CurrentRange(sequenceNumber, clockNanos.getAsLong()))
                .addNumber(sequenceNumber);
    }

    /** Returns when the transaction is durably in a range. After an exception, it must not prepare. */
    public void syncTransaction(String series, long sequenceNumber) throws IOException {
        String key = buildCurrentKey(series);
        // The durable range alone is no proof, because a batch in progress may withdraw its reservation.
        byte[] value = addNumber(key, sequenceNumber) ? log.findRecord(key) : null;
        if (value == null || !Range.decodeRange(value).containsNumber(sequenceNumber)) {
            // The change source supplies the record, so that concurrent callers cannot shrink it.
            log.writeRecords(Map.of());
        }
    }

    public boolean containsTransaction(String series, long sequenceNumber) {
        return log.listRecords(buildKeyPrefix(series)).entrySet().stream()
                .filter(record -> !record.getKey().equals(IMPORTED_KEY_SUFFIX))
                .anyMatch(record -> Range.decodeRange(record.getValue()).containsNumber(sequenceNumber));
    }

    private String buildCurrentKey(String series) {
        return buildKeyPrefix(series) + keySuffix;
    }

    private static String buildKeyPrefix(String series) {
        return KEY_PREFIX + series + "/";
    }
}
