package io.xalog.client.internal.commit;

import com.google.common.collect.Comparators;
import io.xalog.client.internal.DaemonThreads;
import io.xalog.client.internal.Store;
import io.xalog.client.internal.recovery.OneSyncResolver;
import io.xalog.client.internal.transport.MultiplexStream;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** The state and the background work behind an XalogFleet: its IDs, its resolver and its running commits. */
public class FleetCoordinator {
    /** The interval is random, so that JVMs take turns at the listing that a node gives to only one of them. */
    private static final long MIN_SCAN_INTERVAL_MILLIS = 500;
    private static final long MAX_SCAN_INTERVAL_MILLIS = 1000;
    private static final long RELEASE_INTERVAL_MILLIS = 2000;
    /** Unreleased outcomes only take space until the node's watermark passes them. */
    private static final long LAST_RELEASE_TIMEOUT_MILLIS = 2000;

    private final List<Store> initialStores;
    /** Only grows. The resolver and the series' ownership read it too. */
    private final List<Store> stores = new CopyOnWriteArrayList<>();
    private final Set<Store> storeSet = ConcurrentHashMap.newKeySet();
    private volatile Duration branchTimeout = Duration.ZERO;
    private volatile Duration requestTimeout = Duration.ZERO;
    private volatile boolean usesDeferredLocking;
    private final TransactionIds transactionIds = new TransactionIds(System::currentTimeMillis);
    private final OutcomeReleaser releaser = new OutcomeReleaser();
    private final SeriesOwnership seriesOwnership;
    private final OneSyncResolver resolver;
    private final ScheduledExecutorService scheduler = new ScheduledThreadPoolExecutor(
            1, task -> DaemonThreads.createThread("xalog-fleet", task), new ThreadPoolExecutor.DiscardPolicy());
    /** Unlike a scheduled task, it needs no allocation to continue after an OutOfMemoryError. */
    private final Thread scanThread;
    /** Only scanThread uses it. */
    private long lastReleaseNanos = System.nanoTime();
    /** The transactions between their first vote and the last acknowledgement of their decision. */
    private final AtomicLong runningCommitCount = new AtomicLong();
    private final CompletableFuture<Void> lastCommitEnd = new CompletableFuture<>();
    private volatile boolean isClosed;

    public FleetCoordinator(List<Store> stores) {
        initialStores = List.copyOf(stores);
        checkStores(initialStores);
        initialStores.forEach(this::addStore);
        seriesOwnership = new SeriesOwnership(this.stores, transactionIds);
        resolver = new OneSyncResolver(this.stores);
        scanThread = DaemonThreads.createThread(
                "xalog-fleet-scans", () -> DaemonThreads.repeatTask(MIN_SCAN_INTERVAL_MILLIS, this::scanStores));
    }

    /** Starts the resolver's scans and the releases of outcomes. */
    public void startScans() {
        scanThread.start();
    }

    private static void checkStores(List<Store> stores) {
        if (stores.isEmpty()) {
            throw new IllegalArgumentException("clients is empty; expected one client for each store");
        }
        for (int index = 0; index < stores.size(); index++) {
            Store store = stores.get(index);
            for (Store other : stores.subList(0, index)) {
                if (store.isSameNode(other)
                        || store.findStoreKey().isPresent() && store.findStoreKey().equals(other.findStoreKey())) {
                    throw new IllegalArgumentException(other + " and " + store + " are clients of the same store");
                }
            }
        }
    }

    /** The resolver has store before any session may use it. Calls must not overlap. */
    public void addStore(Store store) {
        branchTimeout = Comparators.max(branchTimeout, store.getBranchTimeout());
        requestTimeout = Comparators.max(requestTimeout, store.getStub().getRequestTimeout());
        usesDeferredLocking |= store.usesDeferredLocking();
        stores.add(store);
        storeSet.add(store);
    }

    public List<Store> getInitialStores() {
        return initialStores;
    }

    public List<Store> getStores() {
        return Collections.unmodifiableList(stores);
    }

    /** Refuses further commits, and waits for up to the request timeout for the running ones. */
    public void close() {
        isClosed = true;
        if (runningCommitCount.get() > 0) {
            stores.stream().map(store -> store.getStub().findLatestStream()).filter(Objects::nonNull)
                    .forEach(MultiplexStream::requestDeferredResponses);
            lastCommitEnd.completeOnTimeout(null, requestTimeout.toNanos(), TimeUnit.NANOSECONDS).join();
        }
        scheduler.shutdownNow();
        scanThread.interrupt();
        releaser.startRound(true).completeOnTimeout(null, LAST_RELEASE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS).join();
    }

    boolean isClosed() {
        return isClosed;
    }

    @Override
    public String toString() {
        return "XalogFleet[" + stores.size() + " stores]";
    }

    /** Returns whether the fleet has stopped its scans. */
    private boolean scanStores() {
        resolver.startScans();
        if (System.nanoTime() - lastReleaseNanos >= TimeUnit.MILLISECONDS.toNanos(RELEASE_INTERVAL_MILLIS)) {
            lastReleaseNanos = System.nanoTime();
            releaser.startRound(false);
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(
                ThreadLocalRandom.current().nextLong(MAX_SCAN_INTERVAL_MILLIS - MIN_SCAN_INTERVAL_MILLIS)));
        return scheduler.isShutdown();
    }

    /** A simulation overrides this and the next two methods, which are a commit's only access to time. */
    long getNanoTime() {
        return System.nanoTime();
    }

    <T> CompletableFuture<T> completeOnTimeout(CompletableFuture<T> future, T value, long timeoutMillis) {
        return future.completeOnTimeout(value, timeoutMillis, TimeUnit.MILLISECONDS);
    }

    /** task must not block. It is dropped once the fleet is closed. */
    void scheduleTask(long delayMillis, Runnable task) {
        scheduler.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
    }

    /** Returns false if the fleet is closed. Otherwise {@link #removeCommit} must follow. */
    public boolean tryAddCommit() {
        // In this order, so that either close sees the count or this sees the flag.
        runningCommitCount.incrementAndGet();
        if (isClosed) {
            removeCommit();
            return false;
        }
        return true;
    }

    public void removeCommit() {
        if (runningCommitCount.decrementAndGet() == 0 && isClosed && runningCommitCount.get() == 0) {
            lastCommitEnd.complete(null);
        }
    }

    public void checkMembership(Store store) {
        if (!storeSet.contains(store)) {
            throw new IllegalArgumentException(store + " is not one of the fleet's clients, " + stores);
        }
    }

    public Duration getBranchTimeout() {
        return branchTimeout;
    }

    Duration getRequestTimeout() {
        return requestTimeout;
    }

    public TransactionIds getTransactionIds() {
        return transactionIds;
    }

    public SeriesOwnership getSeriesOwnership() {
        return seriesOwnership;
    }

    public OutcomeReleaser getReleaser() {
        return releaser;
    }

    OneSyncResolver getResolver() {
        return resolver;
    }
}
