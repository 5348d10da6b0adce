package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.common.Uid;
import com.arjuna.ats.arjuna.coordinator.AddOutcome;
import com.arjuna.ats.arjuna.coordinator.BasicAction;
import com.arjuna.ats.internal.arjuna.coordinator.ReaperWorkerThread;
import com.arjuna.ats.internal.jta.resources.arjunacore.SynchronizationImple;
import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionImple;
import io.xalog.client.jdbc.EndedBranches;
import io.xalog.client.jdbc.PostgresBranches;
import io.xalog.client.jdbc.PostgresTransactions;
import io.xalog.client.jdbc.SupportedResources;
import jakarta.transaction.HeuristicMixedException;
import jakarta.transaction.HeuristicRollbackException;
import jakarta.transaction.RollbackException;
import jakarta.transaction.Status;
import jakarta.transaction.Synchronization;
import jakarta.transaction.SystemException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/** Refuses unsupported resources, and keeps JDBC statements from committing after a timeout. */
final class GuardedTransaction extends TransactionImple {
    /** The latest transaction that the thread has begun since {@link #installListener}. */
    private static final ThreadLocal<Uid> NEW_TRANSACTION = new ThreadLocal<>();

    private final BasicAction action;
    /** Unlike getResources, it includes those that have joined another's branch. */
    private final List<XAResource> checkedResources = new CopyOnWriteArrayList<>();
    private final List<XAResource> markedResources = new CopyOnWriteArrayList<>();
    /** Those of databases other than PostgreSQL, which their XAResource does not reveal. */
    private final List<Connection> pooledConnections = new CopyOnWriteArrayList<>();
    private final List<XaCallTimeout> xaCallTimeouts = new CopyOnWriteArrayList<>();

    /** Applies to a PostgreSQL connection from the end of its statements to the end of its transaction. */
    private static final class XaCallTimeout implements Synchronization {
        private final XAResource resource;
        private boolean isSet;
        private boolean isCompleted;

        XaCallTimeout(XAResource resource) {
            this.resource = resource;
        }

        synchronized void setTimeout() {
            isSet = isSet || !isCompleted && PostgresBranches.setXaCallTimeout(resource);
        }

        /** Later synchronizations may still run statements. */
        @Override
        public void beforeCompletion() {
        }

        @Override
        public synchronized void afterCompletion(int status) {
            isCompleted = true;
            if (isSet) {
                PostgresBranches.clearXaCallTimeout(resource);
            }
        }
    }

    private GuardedTransaction(BasicAction action) {
        super(action);
        this.action = action;
    }

    static void installListener() {
        CheckedActions.decorateFactory(factory -> (uid, actionType) -> {
            NEW_TRANSACTION.set(uid);
            return factory.getCheckedAction(uid, actionType);
        });
    }

    /**
     * Must run in the first lookup of transaction, when it has no state and no caller has a reference to it. Returns
     * the object that the lookups find from now on. An imported transaction is a subclass, and is not replaced.
     */
    static TransactionImple replaceIfNew(TransactionImple transaction, BasicAction action) {
        if (transaction.getClass() != TransactionImple.class || !action.get_uid().equals(NEW_TRANSACTION.get())) {
            return transaction;
        }
        TransactionImple replacement = new GuardedTransaction(action);
        putTransaction(replacement);
        return replacement;
    }

    @Override
    public boolean enlistResource(XAResource resource, Object[] parameters) throws RollbackException, SystemException {
        checkResource(resource, parameters);
        if (resource != null) {
            checkedResources.add(resource);
        }
        if (checkedResources.size() > 1 && checkedResources.get(0) != resource) {
            HistorySynchronization.startSync(this);
        }
        boolean isEnlisted = super.enlistResource(resource, parameters);
        if (isEnlisted && markedResources.stream().noneMatch(marked -> marked == resource)
                && PostgresTransactions.setMarker(resource)) {
            markedResources.add(resource);
        }
        addDirectTimeouts();
        return isEnlisted;
    }

    /** Agroal disables autoCommit, so the statement after an SQL ROLLBACK begins another transaction. */
    void checkMarkers() {
        if (!markedResources.isEmpty() && SupportedResources.hasXalogResource(checkedResources)) {
            markedResources.forEach(PostgresTransactions::checkMarker);
        }
    }

    /** A rollback skips the synchronizations' checks. Must precede that of resource, whose branch is unprepared. */
    private void recordEndedBranch(XAResource resource) {
        if (!markedResources.isEmpty() && SupportedResources.hasXalogResource(checkedResources)) {
            try {
                PostgresTransactions.checkNotIdle(resource);
                markedResources.stream().filter(marked -> marked == resource)
                        .forEach(PostgresTransactions::checkMarker);
            } catch (IllegalStateException failure) {
                EndedBranches.recordFailure(action, failure);
            }
        }
    }

    @Override
    public void commit()
            throws RollbackException, HeuristicMixedException, HeuristicRollbackException, SystemException {
        try {
            super.commit();
        } catch (RollbackException rollback) {
            checkCompleteRollback(rollback);
            throw rollback;
        }
    }

    @Override
    protected void commitAndDisassociate()
            throws RollbackException, HeuristicMixedException, HeuristicRollbackException, SystemException {
        try {
            super.commitAndDisassociate();
        } catch (RollbackException rollback) {
            checkCompleteRollback(rollback);
            throw rollback;
        }
    }

    private void checkCompleteRollback(RollbackException rollback) throws HeuristicMixedException {
        EndedBranches.recordFailure(action, rollback.getCause());
        IllegalStateException refusal = EndedBranches.findRefusal(action);
        if (refusal != null) {
            throw (HeuristicMixedException) new HeuristicMixedException(refusal.getMessage()).initCause(rollback);
        }
    }

    /** Beside xalog, limits the XA calls of the connections that are not Agroal's, which registers its own timeouts. */
    private void addDirectTimeouts() throws SystemException {
        if (checkedResources.size() < 2 || getStatus() != Status.STATUS_ACTIVE
                || !SupportedResources.hasXalogResource(checkedResources)) {
            return;
        }
        for (XAResource resource : checkedResources) {
            if (!EnlistmentCheck.isAgroalResource(resource) && PostgresBranches.isPostgresBranch(resource)
                    && xaCallTimeouts.stream().noneMatch(timeout -> timeout.resource == resource)) {
                // Narayana refuses any other kind during an interposed synchronization, which may enlist.
                XaCallTimeout timeout = new XaCallTimeout(resource);
                if (_theTransaction.addSynchronization(new SynchronizationImple(timeout, true))
                        == AddOutcome.AR_ADDED) {
                    xaCallTimeouts.add(timeout);
                }
            }
        }
    }

    /** Throws IllegalStateException, after which the transaction cannot commit without the refused resource. */
    void checkResource(XAResource resource, Object[] parameters) {
        try {
            EnlistmentCheck.checkEnlistment(resource, parameters);
            EnlistmentCheck.checkAgroalIntegration(resource, action);
            List<XAResource> resources = new ArrayList<>(checkedResources);
            resources.add(resource);
            SupportedResources.checkTransaction(resources, EnlistmentCheck.SUPPORTED_POOL);
        } catch (IllegalStateException refusal) {
            EndedBranches.recordFailure(action, refusal);
            action.preventCommit();
            throw refusal;
        }
    }

    /** The caller must register the result. */
    Synchronization createXaCallTimeout(XAResource resource) {
        XaCallTimeout timeout = new XaCallTimeout(resource);
        xaCallTimeouts.add(timeout);
        return timeout;
    }

    void addPooledConnection(Connection connection) {
        pooledConnections.add(connection);
    }

    @Override
    public int getStatus() throws SystemException {
        return CompletionStatus.correctStatus(action, super.getStatus());
    }

    /**
     * Precedes the branch's prepare, one-phase commit or rollback. At a timeout, the application's thread may still be
     * using the connection.
     */
    @Override
    public void endAssociation(Xid xid, XAResource resource, int flags, int nextState) throws XAException {
        if (Thread.currentThread() instanceof ReaperWorkerThread) {
            try {
                PostgresBranches.abortConnection(resource);
                for (Connection connection : pooledConnections) {
                    pooledConnections.remove(connection);
                    connection.abort(Runnable::run);
                }
            } catch (SQLException exception) {
                throw (XAException) new XAException(XAException.XAER_RMFAIL).initCause(exception);
            }
        } else {
            xaCallTimeouts.forEach(XaCallTimeout::setTimeout);
            if (flags == XAResource.TMFAIL) {
                recordEndedBranch(resource);
            }
        }
        super.endAssociation(xid, resource, flags, nextState);
    }
}
