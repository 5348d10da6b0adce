package io.xalog.client;

import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import javax.transaction.xa.Xid;

/**
 * Presents several stores to a transaction manager as one resource. Create one for the application, and share it.
 *
 * <p>If a transaction has no other resource, the manager delegates its decision, and the commit takes one sync and no
 * decision log. Should this JVM die, any other with a fleet of those stores finishes the commit, and this fleet does
 * the same for the others. Beside another resource, the manager's log decides, as usual.
 */
public final class XalogFleet implements AutoCloseable {
    /** The interval is random, so that JVMs take turns at the listing that a node gives to only one of them. */
    private static final long MIN_SCAN_INTERVAL_MILLIS = 500;
    private static final long MAX_SCAN_INTERVAL_MILLIS = 1000;
    private static final long RELEASE_INTERVAL_MILLIS = 2000;
    /** Unreleased outcomes only take space until the node's watermark passes them. */
    private static final long LAST_RELEASE_TIMEOUT_MILLIS = 2000;

    private final List<XalogClient> clients;
    private final Set<XalogClient> clientSet;
    private final Duration branchTimeout;
    private final Duration requestTimeout;
    private final boolean usesDeferredLocking;
    private final TransactionIds transactionIds = new TransactionIds(System::currentTimeMillis);
    private final OutcomeReleaser releaser = new OutcomeReleaser();
    private final SeriesOwnership seriesOwnership;
    private final Resolver resolver;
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

    /** See {@link #XalogFleet(Collection)}. */
    public XalogFleet(XalogClient... clients) {
        this(List.of(clients));
    }

    /**
     * Starts to connect to the stores in the background, and to finish the commits that other JVMs have abandoned.
     *
     * @throws IllegalArgumentException unless there is at least one client, and each is of another store
     */
    public XalogFleet(Collection<XalogClient> clients) {
        this.clients = List.copyOf(clients);
        checkClients(this.clients);
        clientSet = Set.copyOf(clients);
        branchTimeout =
                clients.stream().map(XalogClient::getBranchTimeout).max(Comparator.naturalOrder()).orElseThrow();
        requestTimeout = clients.stream().map(client -> client.getNode().getRequestTimeout())
                .max(Comparator.naturalOrder()).orElseThrow();
        usesDeferredLocking = clients.stream().anyMatch(XalogClient::usesDeferredLocking);
        seriesOwnership = new SeriesOwnership(this.clients, transactionIds);
        resolver = new Resolver(this.clients);
        scanThread = DaemonThreads.createThread(
                "xalog-fleet-scans", () -> DaemonThreads.repeatTask(MIN_SCAN_INTERVAL_MILLIS, this::scanStores));
        scanThread.start();
    }

    private static void checkClients(List<XalogClient> clients) {
        if (clients.isEmpty()) {
            throw new IllegalArgumentException("clients is empty; expected one client for each store");
        }
        for (int index = 0; index < clients.size(); index++) {
            XalogClient client = clients.get(index);
            for (XalogClient other : clients.subList(0, index)) {
                if (client.isSameNode(other)
                        || client.findStoreKey().isPresent() && client.findStoreKey().equals(other.findStoreKey())) {
                    throw new IllegalArgumentException(other + " and " + client + " are clients of the same store");
                }
            }
        }
    }

    /** Creates a session for transactions that a transaction manager drives. Makes no request. */
    public FleetSession createSession() {
        return new FleetSession(this);
    }

    public List<XalogClient> getClients() {
        return clients;
    }

    /**
     * Returns whether a commit took effect for which this JVM has reported {@link OutcomeUnknownException}. If it did
     * not, it never will.
     *
     * @throws OutcomeUnknownException if the stores' answers do not decide it within the request timeout
     */
    public boolean resolveOutcome(Xid xid) {
        return OneSyncCommit.resolveOutcome(XalogXid.copyOf(xid));
    }

    /**
     * Rolls back every commit that starts from now on, and waits for up to the request timeout until the running ones
     * have reached all their stores. Call it before closing the clients, which it leaves open.
     */
    @Override
    public void close() {
        isClosed = true;
        if (runningCommitCount.get() > 0) {
            lastCommitEnd.completeOnTimeout(null, requestTimeout.toNanos(), TimeUnit.NANOSECONDS).join();
        }
        scheduler.shutdownNow();
        scanThread.interrupt();
        releaser.startRound(true).completeOnTimeout(null, LAST_RELEASE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS).join();
    }

    @Override
    public String toString() {
        return "XalogFleet[" + clients.size() + " stores]";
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

    /** task must not block. It is dropped once the fleet is closed. */
    void scheduleTask(long delayMillis, Runnable task) {
        scheduler.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
    }

    /** Returns false if the fleet is closed. Otherwise {@link #removeCommit} must follow. */
    boolean tryAddCommit() {
        // In this order, so that either close sees the count or this sees the flag.
        runningCommitCount.incrementAndGet();
        if (isClosed) {
            removeCommit();
            return false;
        }
        return true;
    }

    void removeCommit() {
        if (runningCommitCount.decrementAndGet() == 0 && isClosed && runningCommitCount.get() == 0) {
            lastCommitEnd.complete(null);
        }
    }

    void checkMembership(XalogClient client) {
        if (!clientSet.contains(client)) {
            throw new IllegalArgumentException(client + " is not one of the fleet's clients, " + clients);
        }
    }

    Duration getBranchTimeout() {
        return branchTimeout;
    }

    Duration getRequestTimeout() {
        return requestTimeout;
    }

    boolean usesDeferredLocking() {
        return usesDeferredLocking;
    }

    TransactionIds getTransactionIds() {
        return transactionIds;
    }

    SeriesOwnership getSeriesOwnership() {
        return seriesOwnership;
    }

    OutcomeReleaser getReleaser() {
        return releaser;
    }

    Resolver getResolver() {
        return resolver;
    }
}
