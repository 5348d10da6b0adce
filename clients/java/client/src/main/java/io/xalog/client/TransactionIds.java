package io.xalog.client;

import com.google.protobuf.ByteString;
import io.xalog.v1.Xid;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;

/**
 * Creates the ordered IDs under which a fleet's branches start. They need no configured name and no file. A node
 * discards a dead JVM's outcomes by the start time in them, so a running JVM starts a new series every hour.
 */
final class TransactionIds {
    /** "xal3" in ASCII. */
    static final int FORMAT_ID = 0x78616c33;
    private static final long MAX_SERIES_AGE_MILLIS = TimeUnit.HOURS.toMillis(1);
    /** Each series leaves a released range on each node. */
    private static final long MIN_SERIES_AGE_MILLIS = TimeUnit.SECONDS.toMillis(10);
    private static final SecureRandom RANDOM = new SecureRandom();

    record Series(long startUnixMillis, long highRandomBits, long lowRandomBits, AtomicLong nextSequence) {
        ByteString encodeGlobalId(long sequence) {
            ByteBuffer id = ByteBuffer.allocate(4 * Long.BYTES);
            id.putLong(startUnixMillis).putLong(highRandomBits).putLong(lowRandomBits).putLong(sequence);
            return ByteString.copyFrom(id.array());
        }
    }

    record TransactionId(Series series, long sequence) {
        XalogXid encodeXid() {
            Xid.Builder xid = Xid.newBuilder().setFormatId(FORMAT_ID);
            return new XalogXid(xid.setGlobalTransactionId(series.encodeGlobalId(sequence)).build());
        }
    }

    private final LongSupplier unixMillisClock;
    private final AtomicReference<Series> currentSeries;

    TransactionIds(LongSupplier unixMillisClock) {
        this.unixMillisClock = unixMillisClock;
        currentSeries = new AtomicReference<>(createSeries());
    }

    private Series createSeries() {
        return new Series(unixMillisClock.getAsLong(), RANDOM.nextLong(), RANDOM.nextLong(), new AtomicLong());
    }

    TransactionId createId() {
        renewSeries(MAX_SERIES_AGE_MILLIS);
        Series series = currentSeries.get();
        return new TransactionId(series, series.nextSequence().getAndIncrement());
    }

    /** For a node that has refused the start time of series. Returns whether later IDs have another one. */
    boolean tryReplaceSeries(Series series) {
        renewSeries(MIN_SERIES_AGE_MILLIS);
        return currentSeries.get() != series;
    }

    /** The clock may have stepped back. */
    private void renewSeries(long maxAgeMillis) {
        Series series = currentSeries.get();
        if (Math.abs(unixMillisClock.getAsLong() - series.startUnixMillis()) > maxAgeMillis) {
            currentSeries.compareAndSet(series, createSeries());
        }
    }
}
