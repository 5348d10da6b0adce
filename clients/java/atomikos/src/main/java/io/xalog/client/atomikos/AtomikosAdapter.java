package io.xalog.client.atomikos;

import com.atomikos.datasource.xa.XID;
import com.atomikos.icatch.CompositeTransaction;
import com.atomikos.icatch.CompositeTransactionManager;
import com.atomikos.icatch.config.Configuration;
import com.atomikos.icatch.imp.CoordinatorImp;
import io.xalog.client.internal.xa.ManagedTransaction;
import io.xalog.client.internal.xa.ManagerAdapter;
import javax.transaction.xa.Xid;

/** Gives the client access to the log of one run of Atomikos. */
final class AtomikosAdapter extends ManagerAdapter {
    /** "ATOM" in ASCII. */
    private static final int FORMAT_ID = 0x41544f4d;

    private final AtomikosLog log;

    AtomikosAdapter(AtomikosLog log) {
        super(FORMAT_ID, log.getDecisionLog());
        this.log = log;
        installAdapter();
    }

    AtomikosLog getLog() {
        return log;
    }

    void close() {
        uninstallAdapter();
        log.close();
    }

    /** An imported log ID may be a copy of another manager's, so the name has to match too. */
    @Override
    protected boolean lacksRecord(Xid xid) {
        return acceptsUnmarkedBranch(xid) && !log.wasLoggedEarlier(getTransactionId(xid));
    }

    @Override
    public boolean hasSeenTransaction(Xid xid) {
        return log.containsTransaction(getTransactionId(xid));
    }

    @Override
    protected boolean acceptsUnmarkedBranch(Xid xid) {
        return xid.getFormatId() == FORMAT_ID && log.hasOwnName(getTransactionId(xid));
    }

    @Override
    public CompositeTransaction getCurrentTransaction() {
        CompositeTransactionManager manager = Configuration.getCompositeTransactionManager();
        return manager == null ? null : manager.getCompositeTransaction();
    }

    /** A subtransaction may share a branch with its parent. The lookup by ID would block during a shutdown. */
    @Override
    public CompositeTransaction findEnlistingTransaction(Xid xid) {
        CompositeTransaction transaction = getCurrentTransaction();
        CompositeTransactionManager manager = Configuration.getCompositeTransactionManager();
        if (manager == null || transaction != null
                && (!transaction.isRoot() || new AtomikosTransaction(transaction).hasBranch(xid))) {
            return transaction;
        }
        CompositeTransaction owner = manager.getCompositeTransaction(getTransactionId(xid));
        return owner == null ? transaction : owner;
    }

    /** Atomikos tells its resources only of a transaction's first suspension. */
    @Override
    public boolean isSuspended(Object transaction) {
        return ObservedTransactionManager.isSuspended(transaction);
    }

    @Override
    protected ManagedTransaction findManagedTransaction() {
        CompositeTransaction transaction = getCurrentTransaction();
        return transaction == null ? null : new AtomikosTransaction(transaction);
    }

    /** Requires that Atomikos has assembled its components. */
    void observeTransactions() {
        ObservedTransactionManager.installListener(log.getObserver(), () -> {
            reportCurrentTransaction();
            CompositeTransaction transaction = getCurrentTransaction();
            if (transaction != null && transaction.getCompositeCoordinator() instanceof CoordinatorImp coordinator) {
                log.getObserver().observeCoordinator(coordinator);
            }
        });
    }

    private static String getTransactionId(Xid xid) {
        return new XID(xid).getGlobalTransactionIdAsString();
    }
}
