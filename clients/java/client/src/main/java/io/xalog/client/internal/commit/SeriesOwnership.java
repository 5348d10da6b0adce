package io.xalog.client.internal.commit;

import com.google.common.base.Supplier;
import com.google.common.base.Suppliers;
import io.xalog.client.internal.LogicalClock;
import io.xalog.client.internal.Store;
import io.xalog.client.internal.commit.TransactionIds.Series;
import io.xalog.client.internal.commit.TransactionIds.TransactionId;
import io.xalog.client.internal.transport.MultiplexStream;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Proves that no other JVM uses a fleet's series, as one would that has resumed from the same memory image. At most one
 * such JVM can continue a stream. So a response on a stream that is older than the proof extends the proof to that
 * response, and thereby to the streams opened since. See journal/java-memory-images.md.
 */
public final class SeriesOwnership {
    private static final long FIRST_STREAM_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final List<Store> stores;
    private final TransactionIds ids;
    /** Starts with the first transaction that waits, so an unreachable store delays no later ones. */
    private final Supplier<Long> firstStreamDeadlineNanos =
            Suppliers.memoize(() -> System.nanoTime() + FIRST_STREAM_TIMEOUT_NANOS);

    SeriesOwnership(List<Store> stores, TransactionIds ids) {
        this.stores = stores;
        this.ids = ids;
    }

    /** For a transaction that starts on firstClient. Replaces a series that only unproven streams would carry. */
    public TransactionId createId(Store firstStore) {
        // Otherwise each new fleet would start an unreleased series, which keeps one of its application's claims.
        if (firstStore.getStub().findLatestStream() == null) {
            firstStore.getStub().waitForStream(firstStreamDeadlineNanos.get() - System.nanoTime());
        }
        MultiplexStream stream = firstStore.getStub().findOpenStream();
        // The proof would depend on another store, which the transaction may not use and which may be silent.
        if (stream == null) {
            return ids.createUnreleasedId();
        }
        Series series = ids.getCurrentSeries();
        if (isProven(series, stream.getOpenTime())) {
            return series.createId();
        }
        ids.replaceSeries(series);
        return ids.createId();
    }

    /** Whether no other JVM can have had the series at that time of the {@link LogicalClock}. */
    public boolean isProven(Series series, long time) {
        for (int index = 0; index < stores.size() && time > series.getProvenTime(); index++) {
            MultiplexStream stream = stores.get(index).getStub().findLatestStream();
            if (stream != null && stream.getOpenTime() <= series.getProvenTime()) {
                series.extendProof(stream.getLastResponseTime());
            }
        }
        return time <= series.getProvenTime();
    }

    /**
     * Returns false if another JVM may release the outcomes of an ID that was drawn at idTime, while they are evidence.
     * A proven stream that appears open may be dead, so it counts only if a vote needs it, or once it has responded.
     */
    public boolean tryProveVotes(Series series, long idTime, List<MultiplexStream> voteStreams) {
        return series.isUnreleased() || isProven(series, idTime)
                || voteStreams.stream().anyMatch(stream -> isProven(series, stream.getOpenTime()));
    }
}
