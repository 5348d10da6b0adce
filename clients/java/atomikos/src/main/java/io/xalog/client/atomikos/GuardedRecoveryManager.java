package io.xalog.client.atomikos;

import com.atomikos.datasource.RecoverableResource;
import com.atomikos.datasource.xa.XID;
import com.atomikos.icatch.config.Configuration;
import com.atomikos.recovery.LogReadException;
import com.atomikos.recovery.PendingTransactionRecord;
import com.atomikos.recovery.xa.XARecoveryManager;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.xa.ManagerAdapter;
import io.xalog.client.jdbc.PostgresBranches;
import io.xalog.client.jdbc.PostgresDecisions;
import java.lang.System.Logger.Level;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/**
 * Atomikos's recovery of XA resources, which asks the log before each rollback. If the log has not seen a transaction
 * begin, the decision is in a log that is lost, newer or another JVM's.
 */
final class GuardedRecoveryManager extends XARecoveryManager {
    private static final System.Logger LOGGER = System.getLogger(GuardedRecoveryManager.class.getName());

    private final AtomikosLog log;
    /** Those of the current scan. */
    private final Set<String> visitedResourceNames = ConcurrentHashMap.newKeySet();

    /** Takes the lock of Configuration, which a shutdown holds while it waits for a scan. So no scan may call it. */
    GuardedRecoveryManager(AtomikosLog log) {
        super(Configuration.getConfigProperties().getTmUniqueName());
        this.log = log;
    }

    /**
     * Replaces the instance that recovers every resource other than xalog's, for which Atomikos has no setting. Must
     * run before each scan, because Atomikos's JTA plugin installs its own at some point of init(). That one cannot
     * roll back in its first scan.
     */
    void installManager() {
        XARecoveryManager installedManager = getInstance();
        if (installedManager != null && installedManager != this) {
            PrivateFields.setField(XARecoveryManager.class, "instance", null, this);
        }
    }

    /** Completes Atomikos's scan, which skips all resources after the first that fails. It deletes no record. */
    void recoverSkippedResources() {
        for (RecoverableResource resource : Configuration.getResources()) {
            if (resource instanceof AtomikosResource || visitedResourceNames.contains(resource.getName())) {
                continue;
            }
            try {
                long startMillis = System.currentTimeMillis();
                Collection<PendingTransactionRecord> inDoubt = log.getIndoubtTransactionRecords();
                Collection<PendingTransactionRecord> committing =
                        log.getExpiredPendingCommittingTransactionRecordsAt(startMillis);
                if (!log.isClosed()) {
                    resource.recover(startMillis, committing, inDoubt);
                }
            } catch (LogReadException | RuntimeException exception) {
                LOGGER.log(Level.WARNING, "cannot recover resource " + resource.getName(), exception);
            }
        }
        visitedResourceNames.clear();
    }

    @Override
    public boolean recover(XAResource resource, long startMillis, Collection<PendingTransactionRecord> committing,
            Collection<PendingTransactionRecord> inDoubt, String resourceName) throws XAException, LogReadException {
        visitedResourceNames.add(resourceName);
        Set<XID> listedXids = new HashSet<>();
        XAResource target = PostgresDecisions.wrapResource(resource);
        InvocationHandler handler = (proxy, method, arguments) -> {
            if (method.getName().equals("rollback")) {
                checkRollback(new XID((Xid) arguments[0]), resourceName);
            }
            try {
                Object result = method.invoke(target, arguments);
                if (result instanceof Xid[] xids) {
                    Stream.of(xids).map(XID::new).forEach(listedXids::add);
                }
                return result;
            } catch (InvocationTargetException exception) {
                if (ManagerAdapter.isXalogResource(resource) && exception.getCause() instanceof XAException failure
                        && contradictsCall(method.getName(), failure.errorCode)) {
                    LOGGER.log(Level.WARNING, "the heuristic outcome of " + XalogXid.copyOf((Xid) arguments[0])
                            + " on resource " + resourceName + " contradicts the logged decision; repair the data,"
                            + " and then run xalog forget");
                    // After any other heuristic code, Atomikos deletes its record and makes the node forget.
                    throw new XAException(XAException.XA_HEURHAZ).initCause(failure);
                }
                throw exception.getCause();
            }
        };
        XAResource guardedResource = (XAResource) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {XAResource.class}, handler);
        // A CommitReplay shares its connection with Atomikos's own scans.
        synchronized (resource) {
            boolean hasTimeout = PostgresBranches.setXaCallTimeout(resource);
            try {
                boolean isComplete = super.recover(guardedResource, startMillis, committing, inDoubt, resourceName);
                listedXids.forEach(xid -> repeatUnconfirmedRollback(guardedResource, xid));
                return isComplete;
            } finally {
                if (hasTimeout) {
                    PostgresBranches.clearXaCallTimeout(resource);
                }
            }
        }
    }

    private static boolean contradictsCall(String methodName, int errorCode) {
        return switch (methodName) {
            case "commit" -> errorCode == XAException.XA_HEURRB || errorCode == XAException.XA_HEURMIX;
            case "rollback" -> errorCode == XAException.XA_HEURCOM || errorCode == XAException.XA_HEURMIX;
            default -> false;
        };
    }

    /** Atomikos would leave the branch and its locks for max_timeout. The next scan repeats a call that fails. */
    private void repeatUnconfirmedRollback(XAResource guardedResource, XID xid) {
        if (log.getObserver().hasUnconfirmedRollback(xid.getGlobalTransactionIdAsString())) {
            try {
                guardedResource.rollback(xid);
            } catch (XAException exception) {
                LOGGER.log(Level.WARNING, "the rollback of " + xid + " failed with XA error " + exception.errorCode);
            }
        }
    }

    /** After the exception, Atomikos keeps the branch as pending, and tries again in each scan. */
    private void checkRollback(XID xid, String resourceName) throws XAException, LogReadException {
        String transactionId = xid.getGlobalTransactionIdAsString();
        if (!log.containsTransaction(transactionId)) {
            LOGGER.log(Level.WARNING, xid + " of resource " + resourceName + " stays in doubt for an operator: the"
                    + " decision log " + log.getDecisionLog().getPath() + " has not seen its transaction begin");
            throw new XAException(XAException.XAER_RMFAIL);
        }
        if (!log.tryExcludeCommit(transactionId)) {
            throw new XAException(XAException.XA_RETRY);
        }
    }
}
