package io.xalog.client.atomikos;

import com.atomikos.icatch.TransactionService;
import com.atomikos.icatch.config.Configuration;
import com.atomikos.recovery.LogReadException;
import com.atomikos.recovery.PendingTransactionRecord;
import com.atomikos.recovery.RecoveryLog;
import com.atomikos.recovery.TxState;
import com.atomikos.recovery.xa.XARecoveryManager;
import io.xalog.client.XalogClient;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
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
    private final AtomikosAdapter adapter;
    private final XAResource resource;
    private final TransactionService service = Configuration.getTransactionService();
    private final RecoveryLog log = Configuration.getRecoveryLog();
    private final XARecoveryManager manager;
    private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor(task -> {
        Thread thread = new Thread(task, "xalog-atomikos-recovery");
        thread.setDaemon(true);
        return thread;
    });

    NodeRecovery(String resourceName, AtomikosAdapter adapter, XalogClient client) {
        this.resourceName = resourceName;
        this.adapter = adapter;
        manager = new GuardedRecoveryManager(adapter.getLog());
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
        return !scanNode() || manager.hasPendingXids(resourceName);
    }

    /** Returns true if the node has received the commit of every expired transaction in the log. */
    synchronized boolean scanNode() {
        try {
            long startMillis = System.currentTimeMillis();
            // In this order, a record that changes from in doubt to committing is in at least one of the two.
            List<PendingTransactionRecord> inDoubt = new ArrayList<>(log.getIndoubtTransactionRecords());
            List<PendingTransactionRecord> committing = new ArrayList<>();
            for (var record : log.getExpiredPendingCommittingTransactionRecordsAt(Long.MAX_VALUE)) {
                // Until it expires, a transaction of this run is left to its thread, which reports heuristic outcomes.
                if (record.expires < startMillis || adapter.wasLoggedEarlier(record.id) || record.superiorId != null) {
                    committing.add(record);
                } else {
                    inDoubt.add(new PendingTransactionRecord(
                            record.id, TxState.IN_DOUBT, record.expires, record.recoveryDomainName));
                }
            }
            // Throws once Atomikos has begun to close the log, which a later run may then change.
            service.getCompositeCoordinator("");
            return manager.recover(resource, startMillis, committing, inDoubt, resourceName);
        } catch (XAException | LogReadException | RuntimeException exception) {
            LOGGER.log(Level.WARNING, "recovery of resource " + resourceName + " will be retried: " + exception);
            return false;
        }
    }
}
