package io.xalog.client;

import io.xalog.client.TransactionIds.Series;
import io.xalog.client.TransactionIds.TransactionId;
import java.util.List;

/**
 * Proves that no other JVM uses a fleet's series, as one would that has resumed from the same memory image. At most one
 * such JVM can continue a stream. So a response on a stream that is older than the proof extends the proof to that
 * response, and thereby to the streams opened since. See journal/java-memory-images.md.
 */
final class SeriesOwnership {
    private final List<XalogClient> clients;
    private final TransactionIds ids;

    SeriesOwnership(List<XalogClient> clients, TransactionIds ids) {
        this.clients = clients;
        this.ids = ids;
    }

    /** For a transaction that starts on firstClient. Replaces a series that only unproven streams would carry. */
    TransactionId createId(XalogClient firstClient) {
        Series series = ids.getCurrentSeries();
        MultiplexStream stream = firstClient.getNode().findOpenStream();
        if (stream == null ? hasProvenStream(series) : isProven(series, stream.getOpenTime())) {
            return series.createId();
        }
        if (clients.stream().allMatch(client -> client.getNode().findOpenStream() == null)) {
            return ids.createUnreleasedId();
        }
        ids.replaceSeries(series);
        return ids.createId();
    }

    /** Whether no other JVM can have had the series at that time of the {@link LogicalClock}. */
    boolean isProven(Series series, long time) {
        for (int index = 0; index < clients.size() && time > series.getProvenTime(); index++) {
            MultiplexStream stream = clients.get(index).getNode().findLatestStream();
            if (stream != null && stream.getOpenTime() <= series.getProvenTime()) {
                series.extendProof(stream.getLastResponseTime());
            }
        }
        return time <= series.getProvenTime();
    }

    /** Whether another JVM may release the outcomes of an ID that was drawn at idTime, while they are evidence. */
    boolean mayBeShared(Series series, long idTime) {
        return !series.isUnreleased() && !isProven(series, idTime) && !hasProvenStream(series);
    }

    private boolean hasProvenStream(Series series) {
        return clients.stream().map(client -> client.getNode().findOpenStream())
                .anyMatch(stream -> stream != null && isProven(series, stream.getOpenTime()));
    }
}
