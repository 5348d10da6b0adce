package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.recovery.RecoveryManager;
import com.arjuna.ats.jta.recovery.XAResourceRecoveryHelper;
import io.xalog.client.log.DecisionLog;
import jakarta.transaction.Synchronization;
import java.lang.System.Logger.Level;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import javax.transaction.xa.XAResource;

/**
 * Recovers one pool's database, and delays the pool's close until no decided branch needs it. Narayana reports success
 * for a commit whose connection has closed, and only this JVM's recovery can finish that branch.
 */
final class PoolLifecycle implements XAResourceRecoveryHelper {
    private static final System.Logger LOGGER = System.getLogger(PoolLifecycle.class.getName());
    private static final long CLOSE_TIMEOUT_SECONDS = 60;
    private static final long POLL_INTERVAL_MILLIS = 10;

    private final DecisionLog log = XalogObjectStore.openSharedLog();
    /** The decisions that the log had when the pool opened. Any of them may have a branch in its database. */
    private final Set<String> earlierRecordKeys = XalogObjectStore.listTransactionKeys(log);
    private final Set<RunningCommit> runningCommits = ConcurrentHashMap.newKeySet();
    private volatile XAResource[] resources;
    private volatile boolean hasScanned;
    private volatile boolean isClosed;

    private final class RunningCommit implements Synchronization {
        @Override
        public void beforeCompletion() {
            // In this order, so that either closePool sees the commit or this sees the flag.
            runningCommits.add(this);
            if (isClosed) {
                throw new IllegalStateException("the transaction's connection pool is closing");
            }
        }

        @Override
        public void afterCompletion(int status) {
            runningCommits.remove(this);
        }
    }

    private PoolLifecycle(XAResource[] resources) {
        this.resources = resources;
    }

    /** resources is empty for a pool without an XADataSource. */
    static PoolLifecycle startRecovery(XAResource... resources) {
        PoolLifecycle lifecycle = new PoolLifecycle(resources);
        RecoveryManager manager = RecoveryManager.manager();
        NarayanaRecoveryHelper.findRecoveryModule(manager).addXAResourceRecoveryHelper(lifecycle);
        RecoveryScans scans = new RecoveryScans(manager);
        Thread thread = new Thread(() -> lifecycle.runFirstScan(scans), "xalog-pool-recovery");
        thread.setDaemon(true);
        thread.start();
        return lifecycle;
    }

    /** The first call may only join a scan that has begun without this pool. */
    private void runFirstScan(RecoveryScans scans) {
        try {
            for (int index = 0; index < 2 && hasEarlierRecords(); index++) {
                scans.runScan();
            }
        } finally {
            hasScanned = true;
        }
    }

    private boolean hasEarlierRecords() {
        return earlierRecordKeys.stream().anyMatch(key -> log.findRecord(key) != null);
    }

    /** Each transaction must register one before it enlists a connection of the pool. */
    Synchronization createCommitTracker() {
        return new RunningCommit();
    }

    /** Rolls back the commits that start from now on, and waits for the running ones and for the first scan. */
    void closePool() {
        isClosed = true;
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(CLOSE_TIMEOUT_SECONDS);
        boolean wasInterrupted = false;
        while (!runningCommits.isEmpty() || !hasScanned && hasEarlierRecords()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                LOGGER.log(Level.WARNING, "a pool closes with " + runningCommits.size() + " running commits or an"
                        + " unfinished recovery after " + CLOSE_TIMEOUT_SECONDS + " s; its branches stay in doubt until"
                        + " a JVM starts with " + log.getPath());
                break;
            }
            try {
                Thread.sleep(POLL_INTERVAL_MILLIS);
            } catch (InterruptedException interruption) {
                wasInterrupted = true;
            }
        }
        // Removing the helper would wait for a running scan.
        resources = new XAResource[0];
        if (wasInterrupted) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public boolean initialise(String parameter) {
        return true;
    }

    @Override
    public XAResource[] getXAResources() {
        return resources.clone();
    }
}
