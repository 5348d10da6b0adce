package io.xalog.client.internal.commit;

import com.google.protobuf.ByteString;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.LogicalClock;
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
public final class TransactionIds {
    /** "xal3" in ASCII. */
    public static final int FORMAT_ID = 0x78616c33;
    /** That of local transactions: "XLOC" in ASCII. */
    public static final int LOCAL_FORMAT_ID = 0x584c4f43;
    private static final long MAX_SERIES_AGE_MILLIS = TimeUnit.HOURS.toMillis(1);
    /** Each series leaves a released range on each node. */
    private static final long MIN_SERIES_AGE_MILLIS = TimeUnit.SECONDS.toMillis(10);
    private static final SecureRandom RANDOM = new SecureRandom();

    /** The start time and the random bits that consecutive IDs share. */
    public static final class Series {
        private final long startUnixMillis;
        private final long highRandomBits;
        private final long lowRandomBits;
        private final AtomicLong nextSequence;
        /** See {@link SeriesOwnership}. 0 precedes every stream, so that no proof can follow. */
        private final AtomicLong provenTime = new AtomicLong();
        private volatile boolean isUnreleased;

        Series(long startUnixMillis, long highRandomBits, long lowRandomBits, AtomicLong nextSequence) {
            this.startUnixMillis = startUnixMillis;
            this.highRandomBits = highRandomBits;
            this.lowRandomBits = lowRandomBits;
            this.nextSequence = nextSequence;
        }

        long startUnixMillis() {
            return startUnixMillis;
        }

        long highRandomBits() {
            return highRandomBits;
        }

        long lowRandomBits() {
            return lowRandomBits;
        }

        AtomicLong nextSequence() {
            return nextSequence;
        }

        long getProvenTime() {
            return provenTime.get();
        }

        void extendProof(long time) {
            provenTime.accumulateAndGet(time, Math::max);
        }

        public boolean isUnreleased() {
            return isUnreleased;
        }

        public TransactionId createId() {
            return new TransactionId(this, nextSequence.getAndIncrement());
        }

        ByteString encodeGlobalId(long sequence) {
            ByteBuffer id = ByteBuffer.allocate(4 * Long.BYTES);
            id.putLong(startUnixMillis).putLong(highRandomBits).putLong(lowRandomBits).putLong(sequence);
            return ByteString.copyFrom(id.array());
        }
    }

    public record TransactionId(Series series, long sequence) {
        public XalogXid createUniqueXid() {
            return new XalogXid(FORMAT_ID, encodeXid().getGlobalTransactionId(), createNonce());
        }

        public XalogXid encodeXid() {
            Xid.Builder xid = Xid.newBuilder().setFormatId(FORMAT_ID);
            return new XalogXid(xid.setGlobalTransactionId(series.encodeGlobalId(sequence)).build());
        }
    }

    private final LongSupplier unixMillisClock;
    private final AtomicReference<Series> currentSeries;
    private final AtomicReference<Series> unreleasedSeries;

    public TransactionIds(LongSupplier unixMillisClock) {
        this.unixMillisClock = unixMillisClock;
        currentSeries = new AtomicReference<>(createSeries(false));
        unreleasedSeries = new AtomicReference<>(createSeries(true));
    }

    /**
     * A branch qualifier that tells a transaction from one with the same global ID in another JVM from the same memory
     * image. The clock helps if a cloned kernel repeats its random numbers.
     */
    public static byte[] createNonce() {
        return ByteBuffer.allocate(Long.BYTES).putLong(drawRandomBits()).array();
    }

    private static long drawRandomBits() {
        return RANDOM.nextLong() ^ System.nanoTime();
    }

    private Series createSeries(boolean isUnreleased) {
        long creationTime = LogicalClock.advanceTime();
        Series series = new Series(unixMillisClock.getAsLong(), drawRandomBits(), drawRandomBits(), new AtomicLong());
        series.extendProof(creationTime);
        series.isUnreleased = isUnreleased;
        return series;
    }

    Series getCurrentSeries() {
        return renewSeries(currentSeries, MAX_SERIES_AGE_MILLIS);
    }

    public TransactionId createId() {
        return getCurrentSeries().createId();
    }

    /**
     * An ID whose outcomes are left to the watermark, so JVMs from one memory image may share its series. The sequence
     * number is random, so that they share no ID. A series for each ID would use up the application's claims.
     */
    TransactionId createUnreleasedId() {
        return new TransactionId(renewSeries(unreleasedSeries, MAX_SERIES_AGE_MILLIS), drawRandomBits() >>> 1);
    }

    public void replaceSeries(Series series) {
        getReference(series).compareAndSet(series, createSeries(series.isUnreleased));
    }

    /** For a node that has refused the start time of series. Returns whether later IDs have another one. */
    public boolean tryReplaceSeries(Series series) {
        return renewSeries(getReference(series), MIN_SERIES_AGE_MILLIS) != series;
    }

    private AtomicReference<Series> getReference(Series series) {
        return series.isUnreleased ? unreleasedSeries : currentSeries;
    }

    /** The clock may have stepped back. */
    private Series renewSeries(AtomicReference<Series> reference, long maxAgeMillis) {
        Series series = reference.get();
        if (Math.abs(unixMillisClock.getAsLong() - series.startUnixMillis()) > maxAgeMillis) {
            replaceSeries(series);
        }
        return reference.get();
    }
}
