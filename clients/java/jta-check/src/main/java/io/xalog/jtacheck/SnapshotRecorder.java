package io.xalog.jtacheck;

import static io.xalog.jtacheck.Keys.decodeText;
import static io.xalog.jtacheck.Keys.encodeText;
import static io.xalog.testing.Polling.waitUntil;

import io.xalog.client.ChangeFeed;
import io.xalog.client.FleetSnapshot;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogException;
import io.xalog.client.XalogSnapshot;
import io.xalog.jtacheck.SnapshotRecord.Feed;
import io.xalog.jtacheck.SnapshotRecord.FeedCommit;
import io.xalog.v1.CommittedBranch;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.RowChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Reads fleet snapshots beside the bookings. The feeds of the first one are read for the whole run, and those of each
 * later one briefly. A failure that the manual does not allow ends its thread, and {@link #finishRecords} throws it.
 */
final class SnapshotRecorder implements AutoCloseable {
    private static final int SNAPSHOT_THREAD_COUNT = 2;
    private static final int SCANNED_COLD_REGISTER_COUNT = 100;
    private static final int MAX_SUBSCRIPTION_MILLIS = 3000;
    private static final int MAX_BRIEF_FEED_MILLIS = 400;

    final Map<String, Long> failureCounts = new ConcurrentSkipListMap<>();
    private final List<Store> stores;
    private final int coldRegisterCount;
    private final List<SnapshotRecord> records = Collections.synchronizedList(new ArrayList<>());
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Future<?>> tasks = new ArrayList<>();
    private final List<Feed> completeFeeds = new ArrayList<>();
    private volatile boolean isStopped;

    SnapshotRecorder(List<Store> stores, int coldRegisterCount) {
        this.stores = stores;
        this.coldRegisterCount = coldRegisterCount;
    }

    /** Requires that no booking has begun. */
    void startThreads() throws Exception {
        waitUntil("the first snapshot is read", () -> recordSnapshot() != null);
        SnapshotRecord first = records.get(0);
        for (Store store : stores) {
            Feed feed = new Feed(store.index, Collections.synchronizedList(new ArrayList<>()), true);
            first.feeds.add(feed);
            completeFeeds.add(feed);
            startTask(() -> readFeed(feed, first.positions.get(store.index), () -> isStopped));
        }
        for (int index = 0; index < SNAPSHOT_THREAD_COUNT; index++) {
            startTask(this::recordSnapshots);
        }
    }

    private void startTask(Callable<Void> task) {
        tasks.add(threads.submit(task));
    }

    private Void recordSnapshots() throws InterruptedException {
        while (!isStopped) {
            SnapshotRecord record = recordSnapshot();
            for (Store store : record == null ? List.<Store>of() : stores) {
                Feed feed = new Feed(store.index, new ArrayList<>(), false);
                record.feeds.add(feed);
                readFeed(feed, record.positions.get(store.index), createTimer(MAX_BRIEF_FEED_MILLIS));
            }
        }
        return null;
    }

    /** Returns whether a random time of up to maxMillis has passed. */
    private static BooleanSupplier createTimer(int maxMillis) {
        long deadlineNanos =
                System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(ThreadLocalRandom.current().nextInt(maxMillis));
        return () -> System.nanoTime() > deadlineNanos;
    }

    /** Returns null after a permitted failure. */
    private SnapshotRecord recordSnapshot() throws InterruptedException {
        Random random = ThreadLocalRandom.current();
        long startNanos = System.nanoTime();
        SnapshotRecord record = new SnapshotRecord(new Attempt("snapshot@" + startNanos, null, "snapshot", startNanos));
        try (FleetSnapshot snapshot = FleetSnapshot.create(stores.stream().map(store -> store.client).toList())) {
            record.read.setOutcome(Attempt.Outcome.COMMITTED, System.nanoTime());
            for (Store store : stores) {
                // Later bookings commit between the reads.
                Thread.sleep(random.nextInt(100));
                readStore(record, store.index, snapshot.getSnapshot(store.client), random);
            }
        } catch (XalogException failure) {
            countFailure("snapshot", failure, failure.getCode() == ErrorCode.ERROR_CODE_SNAPSHOT_EXPIRED);
            return null;
        }
        records.add(record);
        return record;
    }

    private void readStore(SnapshotRecord record, int storeIndex, XalogSnapshot snapshot, Random random) {
        String prefix = Keys.getCounterPrefix(storeIndex);
        snapshot.scan(encodeText(prefix), encodeText(prefix + "~")).forEach(
                row -> record.read.readCounters.put(decodeText(row.key()), Keys.decodeCounter(row.value())));
        record.read.readVersions.putAll(Workload.scanRegisters(snapshot, storeIndex, 0, Keys.REGISTER_COUNT));
        if (coldRegisterCount > 0) {
            int startIndex = Keys.REGISTER_COUNT + random.nextInt(coldRegisterCount);
            int endIndex = Math.min(startIndex + SCANNED_COLD_REGISTER_COUNT, Keys.REGISTER_COUNT + coldRegisterCount);
            record.read.readVersions.putAll(Workload.scanRegisters(snapshot, storeIndex, startIndex, endIndex));
        }
        if (snapshot.hasUndecidedWrite()) {
            record.flaggedStoreIndexes.add(storeIndex);
        }
        record.positions.put(storeIndex, snapshot.getPosition());
    }

    /** Each subscription continues the previous one, on the group or on one member. */
    private Void readFeed(Feed feed, String startPosition, BooleanSupplier isFinished) throws InterruptedException {
        Store store = stores.get(feed.storeIndex());
        String position = startPosition;
        do {
            XalogClient client = store.chooseFeedClient(ThreadLocalRandom.current());
            BooleanSupplier isSubscriptionOver = createTimer(MAX_SUBSCRIPTION_MILLIS);
            try (ChangeFeed subscription = client.subscribe(position, new byte[0])) {
                do {
                    subscription.readCommits().forEach(commit -> feed.commits().add(decodeCommit(commit)));
                    position = subscription.getPosition();
                } while (!isSubscriptionOver.getAsBoolean() && !isFinished.getAsBoolean());
            } catch (XalogException failure) {
                // A member that has caught up by a file transfer may lack history that the others have.
                countFailure("feed", failure,
                        client != store.client && failure.getCode() == ErrorCode.ERROR_CODE_HISTORY_EXPIRED);
                Thread.sleep(50);
            }
        } while (!isFinished.getAsBoolean());
        return null;
    }

    private static FeedCommit decodeCommit(CommittedBranch branch) {
        FeedCommit commit = new FeedCommit(new HashMap<>(), new HashMap<>(), new ArrayList<>());
        for (RowChange change : branch.getChangesList()) {
            String key = change.getKey().toStringUtf8();
            byte[] value = change.hasValue() ? change.getValue().toByteArray() : null;
            if (Keys.isRegister(key)) {
                commit.versions().put(key, Keys.decodeVersion(key, value));
            } else if (key.startsWith(Keys.getCounterPrefix(Keys.getStoreIndex(key)))) {
                commit.counters().put(key, Keys.decodeCounter(value));
            } else {
                commit.otherKeys().add(key);
            }
        }
        return commit;
    }

    private void countFailure(String reader, XalogException failure, boolean isPermitted) {
        if (!isPermitted && !failure.isRetryable()) {
            failure.printStackTrace();
            throw failure;
        }
        failureCounts.merge(reader + " " + failure.getCode(), 1L, Long::sum);
    }

    /** Waits until each complete feed has as many commits as its store. */
    List<SnapshotRecord> finishRecords(FinalState state) throws Exception {
        try {
            for (Feed feed : completeFeeds) {
                String participant = Integer.toString(feed.storeIndex());
                long commitCount = state.rowLocations().values().stream()
                        .filter(locations -> locations.contains(participant)).count();
                waitUntil("the feed catches up",
                        () -> feed.commits().size() >= commitCount || tasks.stream().anyMatch(Future::isDone));
            }
        } catch (AssertionError timeout) {
            // The checker reports what the feed lacks.
        }
        isStopped = true;
        for (Future<?> task : tasks) {
            task.get();
        }
        return records;
    }

    @Override
    public void close() {
        isStopped = true;
        threads.shutdownNow();
    }
}
