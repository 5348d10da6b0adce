package io.xalog.client.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The transactions that a log has seen begin, as ranges of the sequence numbers in their IDs. A missing decision
 * permits a rollback only for these. A transaction is durably in a range before its first prepare, so after a crash the
 * ranges contain every orphan. No number is recorded in advance, so a new log, or a copy, lacks all that began after it
 * was created or copied.
 *
 * <p>A series is a set of IDs whose sequence numbers increase with time. Each run has one range for each series.
 */
public final class TransactionRanges {
    private static final String KEY_PREFIX = "range/";
    /** An earlier client's import estimated this range from clock times, so it is no evidence. */
    private static final String IMPORTED_KEY_SUFFIX = "imported";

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

    private final DecisionLog log;
    private final String keySuffix = HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    /** This run's part of each series, by its key in the log. A range only grows. */
    private final Map<String, Range> currentRanges = new ConcurrentHashMap<>();

    public TransactionRanges(DecisionLog log) {
        this.log = log;
        log.addChangeSource(changes -> currentRanges.forEach((key, range) -> {
            byte[] value = range.encodeRange();
            if (!Arrays.equals(value, log.findRecord(key))) {
                changes.put(key, value);
            }
        }));
    }

    /** Does not wait. The log's next batch includes the transaction, which often saves a sync of its own. */
    public void addTransaction(String series, long sequenceNumber) {
        currentRanges.merge(buildCurrentKey(series), new Range(sequenceNumber, sequenceNumber), Range::mergeRange);
    }

    /** Lets the sync overlap the transaction's work. After the future, {@link #syncTransaction} rarely waits. */
    public CompletableFuture<Void> startSync(String series, long sequenceNumber) {
        addTransaction(series, sequenceNumber);
        return isDurable(series, sequenceNumber) ? CompletableFuture.completedFuture(null) : log.flushUpdates();
    }

    private boolean isDurable(String series, long sequenceNumber) {
        byte[] value = log.findRecord(buildCurrentKey(series));
        return value != null && Range.decodeRange(value).containsNumber(sequenceNumber);
    }

    /** Returns when the transaction is durably in a range. After an exception, it must not prepare. */
    public void syncTransaction(String series, long sequenceNumber) throws IOException {
        addTransaction(series, sequenceNumber);
        if (!isDurable(series, sequenceNumber)) {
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
