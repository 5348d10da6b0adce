package io.xalog.client.atomikos;

import com.atomikos.datasource.RecoverableResource;
import com.atomikos.datasource.xa.XATransactionalResource;
import com.atomikos.icatch.config.Configuration;
import com.atomikos.recovery.LogReadException;
import com.atomikos.recovery.PendingTransactionRecord;
import java.lang.System.Logger.Level;
import java.util.Collection;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;

/** Delivers an earlier run's commits to the resources other than xalog's, which Atomikos scans only after a delay. */
final class CommitReplay {
    private static final System.Logger LOGGER = System.getLogger(CommitReplay.class.getName());

    private CommitReplay() {
    }

    /** Each resource has its own thread, so that a silent one delays neither init() nor another. */
    static void startReplays(AtomikosLog log) {
        if (!log.hasRecords()) {
            return;
        }
        for (RecoverableResource resource : Configuration.getResources()) {
            if (resource instanceof XATransactionalResource other && !(resource instanceof AtomikosResource)
                    && !(resource instanceof AtomikosFleetResource)) {
                GuardedRecoveryManager manager = new GuardedRecoveryManager(log);
                Thread thread = new Thread(() -> replayCommits(log, manager, other), "xalog-atomikos-replay");
                thread.setDaemon(true);
                thread.start();
            }
        }
    }

    /** The first scan of manager rolls nothing back, and this one deletes no record. */
    private static void replayCommits(AtomikosLog log, GuardedRecoveryManager manager, XATransactionalResource other) {
        try {
            long startMillis = System.currentTimeMillis();
            Collection<PendingTransactionRecord> committing =
                    log.getExpiredPendingCommittingTransactionRecordsAt(startMillis);
            XAResource resource = committing.isEmpty() || other.isClosed() ? null : other.getXAResource();
            if (resource != null && !log.isClosed()) {
                manager.recover(resource, startMillis, committing, log.getIndoubtTransactionRecords(), other.getName());
            }
        } catch (XAException | LogReadException | RuntimeException exception) {
            LOGGER.log(Level.WARNING, "recovery of resource " + other.getName() + " will be retried: " + exception);
        }
    }
}
