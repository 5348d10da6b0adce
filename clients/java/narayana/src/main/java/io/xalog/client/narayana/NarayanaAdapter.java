package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.coordinator.ActionManager;
import com.arjuna.ats.arjuna.coordinator.BasicAction;
import com.arjuna.ats.internal.arjuna.thread.ThreadActionData;
import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionImple;
import com.arjuna.ats.internal.jta.transaction.arjunacore.subordinate.SubordinateAtomicAction;
import com.arjuna.ats.jta.common.jtaPropertyManager;
import com.arjuna.ats.jta.recovery.XAResourceOrphanFilter.Vote;
import com.arjuna.ats.jta.xa.XATxConverter;
import com.arjuna.ats.jta.xa.XidImple;
import io.xalog.client.internal.xa.ManagedTransaction;
import io.xalog.client.internal.xa.ManagerAdapter;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import javax.transaction.xa.Xid;

/** Gives the client access to Narayana's log and to each thread's transaction. */
final class NarayanaAdapter extends ManagerAdapter {
    private static NarayanaAdapter instance;

    private final ExpiredRecordFilter expiredRecordFilter;

    private NarayanaAdapter(XalogObjectStore store) {
        super(XATxConverter.FORMAT_ID, store.getLog());
        expiredRecordFilter = new ExpiredRecordFilter(store.getLog());
    }

    /** Narayana opens its object store once, so the adapter lasts as long as the JVM. */
    static synchronized NarayanaAdapter getInstance() {
        if (instance == null) {
            instance = new NarayanaAdapter(NarayanaSettings.configureNarayana());
            instance.installAdapter();
            // Narayana runs this whenever a thread looks up its transaction, as it must to use, suspend or end it.
            ThreadActionData.addSetup(instance::reportCurrentTransaction);
            NewTransaction.installListener(ManagerAdapter::reportNewTransaction);
            GuardedTransaction.installListener();
            GuardedImporter.installImporter();
        }
        return instance;
    }

    static synchronized boolean isInstalled() {
        return instance != null;
    }

    /** The rule of XARecoveryModule, without its orphanSafetyInterval. The caller weighs the ProcessHistory. */
    @Override
    protected boolean lacksRecord(Xid xid) {
        List<Vote> votes = jtaPropertyManager.getJTAEnvironmentBean().getXaResourceOrphanFilters().stream()
                .filter(filter -> !(filter instanceof ProcessHistory))
                .map(filter -> filter.checkXid(xid))
                .toList();
        // In this order, because Narayana writes the expired record before it removes the original.
        return votes.contains(Vote.ROLLBACK) && !votes.contains(Vote.LEAVE_ALONE)
                && expiredRecordFilter.checkXid(xid) != Vote.LEAVE_ALONE;
    }

    @Override
    public boolean hasSeenTransaction(Xid xid) {
        return XalogObjectStore.getSharedHistory().containsTransaction(xid);
    }

    @Override
    public OptionalLong findEarliestStartMillis(Xid xid) {
        return OptionalLong.of(ProcessHistory.parseProcessStartMillis(xid));
    }

    /** Narayana compares the format and the whole node identifier itself. */
    @Override
    protected boolean acceptsUnmarkedBranch(Xid xid) {
        return true;
    }

    @Override
    public Object getCurrentTransaction() {
        return BasicAction.Current();
    }

    /** The XIDs of a subordinate transaction name its parent. */
    @Override
    public Object findEnlistingTransaction(Xid xid) {
        BasicAction action = BasicAction.Current();
        BasicAction owner = action instanceof SubordinateAtomicAction ? null
                : ActionManager.manager().get(new XidImple(xid).getTransactionUid());
        return owner == null ? action : owner;
    }

    @Override
    public boolean isSuspended(Object transaction) {
        return ((BasicAction) transaction).activeThreads() == 0;
    }

    @Override
    protected ManagedTransaction findManagedTransaction() {
        BasicAction action = BasicAction.Current();
        return action == null ? null : new NarayanaTransaction(action);
    }

    /** The number of other resources that precede the branch, since Narayana calls them in the order of enlistment. */
    @Override
    public Object findSiblingGroup(Xid xid) {
        TransactionImple transaction = findTransaction(xid);
        if (transaction == null) {
            return null;
        }
        // Unlike an iterator, forEach locks the table against an enlistment on another thread.
        AtomicInteger otherCount = new AtomicInteger();
        transaction.getResources().forEach((resource, info) -> otherCount.addAndGet(isXalogResource(resource) ? 0 : 1));
        return otherCount.get();
    }

    /** Any other class may be a subordinate transaction, whose parent may already have collected votes. */
    @Override
    public boolean tryDeferLocks(Xid xid, Runnable sender) {
        TransactionImple transaction = findTransaction(xid);
        BooleanSupplier hasOtherResources = () -> !Objects.equals(findSiblingGroup(xid), 0);
        return transaction instanceof GuardedTransaction
                && !hasOtherResources.getAsBoolean()
                && DeferralCheck.tryAddSender(transaction, hasOtherResources, sender);
    }

    private static TransactionImple findTransaction(Xid xid) {
        return TransactionImple.getTransaction(new XidImple(xid).getTransactionUid());
    }
}
