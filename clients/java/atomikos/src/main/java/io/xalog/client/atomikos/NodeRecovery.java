package io.xalog.client.atomikos;

import com.atomikos.icatch.config.Configuration;
import com.atomikos.recovery.LogReadException;
import com.atomikos.recovery.PendingTransactionRecord;
import com.atomikos.recovery.xa.XARecoveryManager;
import io.xalog.client.XalogClient;
import java.lang.System.Logger.Level;
import java.util.Collection;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;

/**
 * Runs Atomikos's recovery of one node on a thread of its own, from the start. Atomikos's scan visits the resources
 * in turn, and skips all those after the first that fails.
 */
final class NodeRecovery {
    private static final System.Logger LOGGER = System.getLogger(NodeRecovery.class.getName());

    private final String resourceName;
    private final XAResource resource;
    private final AtomikosLog log;
    private final XARecoveryManager manager;
    private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor(task -> {
        Thread thread = new Thread(task, "xalog-atomikos-recovery");
        thread.setDaemon(true);
        return thread;
    });

    NodeRecovery(String resourceName, AtomikosAdapter adapter, XalogClient client) {
        this.resourceName = resourceName;
        log = adapter.getLog();
        manager = new GuardedRecoveryManager(log);
        resource = adapter.startRecovery(client, resourceName);
    }

    void startScans() {
        long delayMillis = Math.max(1, Configuration.getConfigProperties().getRecoveryDelay());
        scheduler.scheduleWithFixedDelay(this::scanNode, 0, delayMillis, TimeUnit.MILLISECONDS);
    }

    void stopScans() {
        scheduler.shutdownNow();
    }

    synchronized boolean hasPendingBranches() {
        return !scanNode() || manager.hasPendingXids(resourceName) || log.hasRecords();
    }

    /**
     * Returns true if the node has received the commit of every expired transaction in the log. Must take none of
     * Atomikos's locks, because its shutdown holds them when it calls this.
     */
    synchronized boolean scanNode() {
        try {
            long startMillis = System.currentTimeMillis();
            Collection<PendingTransactionRecord> inDoubt = log.getIndoubtTransactionRecords();
            // Until it expires, a transaction of this run is left to its thread, which reports heuristic outcomes.
            Collection<PendingTransactionRecord> committing =
                    log.getExpiredPendingCommittingTransactionRecordsAt(startMillis);
            // A later run may change a closed log.
            if (log.isClosed() || !manager.recover(resource, startMillis, committing, inDoubt, resourceName)) {
                return false;
            }
            log.recordDelivery(committing, resourceName);
            return true;
        } catch (XAException | LogReadException | RuntimeException exception) {
            LOGGER.log(Level.WARNING, "recovery of resource " + resourceName + " will be retried: " + exception);
            return false;
        }
    }
}
