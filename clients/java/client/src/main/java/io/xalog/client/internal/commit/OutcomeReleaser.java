package io.xalog.client.internal.commit;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import io.xalog.client.internal.Store;
import io.xalog.client.internal.branch.Branch;
import io.xalog.client.internal.commit.TransactionIds.Series;
import io.xalog.client.internal.commit.TransactionIds.TransactionId;
import io.xalog.client.internal.transport.StoreCall;
import io.xalog.client.internal.transport.StoreStub;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.ReleaseOutcomesRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Tells the stores which of a fleet's outcomes they may discard. A resolver takes a released outcome beside a branch in
 * doubt for a rollback, so a range contains only IDs that were reported to {@link #addFinishedTransaction}.
 */
public final class OutcomeReleaser {
    /** What a store has not acknowledged by then is left to its watermark. */
    private static final long MAX_IDLE_NANOS = TimeUnit.DAYS.toNanos(1);

    /** The releases of one series on one store. */
    private static final class StoreReleases {
        private final StoreStub stub;
        private final Series series;
        /** Guarded by itself. */
        private final RangeSet<Long> acknowledged = TreeRangeSet.create();
        /** Follows the highest sequence number that has used the store, so that an idle store gets no request. */
        private long usedEnd;
        private CompletableFuture<?> latestRound = CompletableFuture.completedFuture(null);

        StoreReleases(StoreStub stub, Series series) {
            this.stub = stub;
            this.series = series;
        }

        /** The ranges include the transactions of other stores, so that the node merges them into one. */
        void startRound(RangeSet<Long> finished, long end, boolean isAwaited) {
            RangeSet<Long> due = TreeRangeSet.create(finished.subRangeSet(Range.lessThan(Math.min(end, usedEnd))));
            synchronized (acknowledged) {
                due.removeAll(acknowledged);
            }
            latestRound = CompletableFuture.allOf(due.asRanges().stream()
                    .map(range -> releaseRange(range.lowerEndpoint(), range.upperEndpoint(), isAwaited))
                    .toArray(CompletableFuture<?>[]::new));
        }

        private CompletableFuture<Void> releaseRange(long start, long end, boolean isAwaited) {
            if (start >= end) {
                return CompletableFuture.completedFuture(null);
            }
            ReleaseOutcomesRequest request = ReleaseOutcomesRequest.newBuilder()
                    .setFormatId(TransactionIds.FORMAT_ID)
                    .setStartId(series.encodeGlobalId(start))
                    .setEndId(series.encodeGlobalId(end))
                    .setDefersSync(true)
                    .setDefersResponse(!isAwaited)
                    .build();
            StoreCall call = stub.startCall(MultiplexRequest.newBuilder().setReleaseOutcomes(request));
            return call.getResponseAsync().thenCompose(response -> {
                ByteString blockingId = response.getError().getBlockingXid().getGlobalTransactionId();
                if (response.hasReleaseOutcomes()
                        || response.getError().getCode() == ErrorCode.ERROR_CODE_OUTCOME_EXPIRED) {
                    synchronized (acknowledged) {
                        acknowledged.add(Range.closedOpen(start, end));
                    }
                } else if (blockingId.size() == request.getStartId().size()) {
                    // A heuristic decision stays until an operator forgets it, and must not keep all later outcomes.
                    long blocking =
                            blockingId.substring(blockingId.size() - Long.BYTES).asReadOnlyByteBuffer().getLong();
                    if (start <= blocking && blocking < end) {
                        return CompletableFuture.allOf(
                                releaseRange(start, blocking, isAwaited), releaseRange(blocking + 1, end, isAwaited));
                    }
                }
                return CompletableFuture.completedFuture(null);
            });
        }
    }

    private static final class SeriesReleases {
        private final RangeSet<Long> finished = TreeRangeSet.create();
        private final Map<Store, StoreReleases> stores = new LinkedHashMap<>();
        /** The next sequence number at the previous round. Below it, only slow transactions split a range. */
        private long settledEnd;
        /** From this sequence number on, another JVM may have used the series too. */
        private long provenEnd;
        /** Follows the latest finished transaction, whose proof may arrive with the response to its rollback. */
        private long pendingEnd;
        private BooleanSupplier isPendingEndProven;
        private long lastUseNanos;

        void advanceProvenEnd() {
            if (pendingEnd > provenEnd && isPendingEndProven.getAsBoolean()) {
                provenEnd = pendingEnd;
            }
        }
    }

    private final Map<Series, SeriesReleases> allSeries = new LinkedHashMap<>();

    /** The last round also releases the newest outcomes. The future completes when every store has responded. */
    synchronized CompletableFuture<Void> startRound(boolean isLast) {
        long nowNanos = System.nanoTime();
        allSeries.values().removeIf(releases -> nowNanos - releases.lastUseNanos > MAX_IDLE_NANOS);
        List<CompletableFuture<?>> rounds = new ArrayList<>();
        allSeries.forEach((series, releases) -> {
            releases.advanceProvenEnd();
            for (StoreReleases storeReleases : releases.stores.values()) {
                if (isLast || storeReleases.latestRound.isDone()) {
                    storeReleases.startRound(releases.finished,
                            isLast ? releases.provenEnd : Math.min(releases.provenEnd, releases.settledEnd), isLast);
                    rounds.add(storeReleases.latestRound);
                }
            }
            releases.settledEnd = series.nextSequence().get();
        });
        return CompletableFuture.allOf(rounds.toArray(CompletableFuture<?>[]::new));
    }

    /**
     * Requires that the transaction is rolled back or renamed, or that every branch has acknowledged its commit.
     * isProven tells whether this JVM alone had the series when it drew id.
     */
    public synchronized void addFinishedTransaction(TransactionId id, BooleanSupplier isProven, List<Branch> branches) {
        Series series = id.series();
        long sequence = id.sequence();
        SeriesReleases releases = allSeries.computeIfAbsent(series, key -> new SeriesReleases());
        releases.finished.add(Range.closedOpen(sequence, sequence + 1));
        if (sequence >= releases.pendingEnd) {
            releases.pendingEnd = sequence + 1;
            releases.isPendingEndProven = isProven;
            releases.advanceProvenEnd();
        }
        releases.lastUseNanos = System.nanoTime();
        for (Branch branch : branches) {
            StoreReleases storeReleases = releases.stores.computeIfAbsent(
                    branch.getStore(), store -> new StoreReleases(store.getStub(), series));
            storeReleases.usedEnd = Math.max(storeReleases.usedEnd, sequence + 1);
        }
    }
}
