package io.xalog.client.narayana;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.arjuna.ats.arjuna.common.ObjectStoreEnvironmentBean;
import com.arjuna.ats.arjuna.common.arjPropertyManager;
import com.arjuna.ats.arjuna.coordinator.ActionManager;
import com.arjuna.ats.arjuna.coordinator.AddOutcome;
import com.arjuna.ats.arjuna.coordinator.BasicAction;
import com.arjuna.ats.arjuna.coordinator.TwoPhaseCoordinator;
import com.arjuna.ats.arjuna.coordinator.TxControl;
import com.arjuna.ats.arjuna.objectstore.RecoveryStore;
import com.arjuna.ats.arjuna.objectstore.StoreManager;
import com.arjuna.ats.internal.arjuna.objectstore.FileSystemStore;
import com.arjuna.ats.internal.arjuna.objectstore.hornetq.HornetqJournalEnvironmentBean;
import com.arjuna.ats.internal.arjuna.objectstore.hornetq.HornetqObjectStoreAdaptor;
import com.arjuna.ats.internal.jta.resources.arjunacore.SynchronizationImple;
import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionImple;
import com.arjuna.ats.jta.common.jtaPropertyManager;
import com.arjuna.ats.jta.recovery.XAResourceOrphanFilter.Vote;
import com.arjuna.ats.jta.xa.XATxConverter;
import com.arjuna.ats.jta.xa.XidImple;
import com.arjuna.common.internal.util.propertyservice.BeanPopulator;
import io.xalog.client.ManagerAdapter;
import jakarta.transaction.Synchronization;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import javax.transaction.xa.Xid;

/** Checks Narayana's settings, and gives the client access to its log and to each thread's transaction. */
final class NarayanaAdapter extends ManagerAdapter {
    private static final String DEFAULT_NODE_IDENTIFIER = "1";

    private static NarayanaAdapter instance;

    private NarayanaAdapter() {
        super(XATxConverter.FORMAT_ID, findIdentityFile());
    }

    /** Narayana opens its object store once, so the adapter lasts as long as the JVM. */
    static synchronized NarayanaAdapter getInstance() {
        if (instance == null) {
            checkSettings();
            instance = new NarayanaAdapter();
            instance.installAdapter();
        }
        return instance;
    }

    private static void checkSettings() {
        List<String> problems = new ArrayList<>();
        String identifier = TxControl.getXANodeName();
        if (identifier == null || identifier.equals(DEFAULT_NODE_IDENTIFIER)) {
            problems.add("CoreEnvironmentBean.nodeIdentifier is the default, " + identifier + ", so JVMs would roll"
                    + " back each other's branches; set a name that is unique to this JVM and survives its restarts");
        }
        List<String> recoveryNodes = jtaPropertyManager.getJTAEnvironmentBean().getXaRecoveryNodes();
        if (recoveryNodes.size() != 1 || !recoveryNodes.get(0).equals(identifier)) {
            problems.add("JTAEnvironmentBean.xaRecoveryNodes is " + recoveryNodes + ", so recovery would roll back"
                    + " other JVMs' branches or omit its own; set it to the nodeIdentifier alone");
        }
        ObjectStoreEnvironmentBean store = arjPropertyManager.getObjectStoreEnvironmentBean();
        String consequence = ", so a crash would lose decisions";
        if (store.getObjectStoreType().endsWith("VolatileStore")) {
            problems.add("ObjectStoreEnvironmentBean.objectStoreType is " + store.getObjectStoreType() + consequence);
        } else if (store.getObjectStoreType().equals(HornetqObjectStoreAdaptor.class.getName())) {
            if (!getJournalSettings().isSyncWrites()) {
                problems.add("HornetqJournalEnvironmentBean.syncWrites is false" + consequence);
            }
        } else if (!store.isObjectStoreSync() || !store.isTransactionSync()) {
            problems.add("ObjectStoreEnvironmentBean.objectStoreSync or transactionSync is false" + consequence);
        }
        if (!problems.isEmpty()) {
            throw new IllegalStateException("unsafe Narayana settings:\n" + String.join("\n", problems));
        }
    }

    private static HornetqJournalEnvironmentBean getJournalSettings() {
        return BeanPopulator.getDefaultInstance(HornetqJournalEnvironmentBean.class);
    }

    /** Null for a store without a directory, such as JDBC. JVMs may share a directory, so each has its own file. */
    private static Path findIdentityFile() {
        String name = "xalog-" + URLEncoder.encode(TxControl.getXANodeName(), UTF_8) + ".id";
        RecoveryStore store = StoreManager.getRecoveryStore();
        if (store instanceof HornetqObjectStoreAdaptor) {
            return Path.of(getJournalSettings().getStoreDir(), name);
        }
        return store instanceof FileSystemStore files ? Path.of(files.storeDir(), name) : null;
    }

    /** The rule of XARecoveryModule, without its orphanSafetyInterval. */
    @Override
    protected boolean isOrphan(Xid xid) {
        List<Vote> votes = jtaPropertyManager.getJTAEnvironmentBean().getXaResourceOrphanFilters().stream()
                .map(filter -> filter.checkXid(xid))
                .toList();
        return votes.contains(Vote.ROLLBACK) && !votes.contains(Vote.LEAVE_ALONE);
    }

    /** Narayana compares the format and the whole node identifier itself. */
    @Override
    protected boolean acceptsUnmarkedBranch(Xid xid) {
        return true;
    }

    @Override
    protected Object getCurrentTransaction() {
        return BasicAction.Current();
    }

    /** The number of other resources that precede the branch, since Narayana calls them in the order of enlistment. */
    @Override
    protected Object findSiblingGroup(Xid xid) {
        TransactionImple transaction = findTransaction(xid);
        if (transaction == null) {
            return null;
        }
        // Unlike an iterator, forEach locks the table against an enlistment on another thread.
        AtomicInteger otherCount = new AtomicInteger();
        transaction.getResources().forEach((resource, info) -> otherCount.addAndGet(isXalogResource(resource) ? 0 : 1));
        return otherCount.get();
    }

    /** A subclass is a subordinate transaction, whose parent may already have collected votes. */
    @Override
    protected boolean isPreparedFirst(Xid xid, Object siblingGroup) {
        TransactionImple transaction = findTransaction(xid);
        return siblingGroup.equals(0) && transaction != null && transaction.getClass() == TransactionImple.class
                && !TxControl.getAsyncPrepare();
    }

    /** Narayana prepares a FirstResource first, even if it is enlisted last. */
    @Override
    protected void runBeforeOtherVotes(Xid xid, Runnable action) {
        Runnable checkResources = () -> {
            if (!Objects.equals(findSiblingGroup(xid), 0)) {
                action.run();
            }
        };
        // Synchronizations can enlist resources. An interposed one that is added during the commit follows them.
        addSynchronization(xid, false, () -> addSynchronization(xid, true, checkResources, action), action);
    }

    /** Runs fallback at once if Narayana rejects the synchronization. */
    private static void addSynchronization(Xid xid, boolean isInterposed, Runnable action, Runnable fallback) {
        SynchronizationImple synchronization = new SynchronizationImple(new BeforeCompletion(action), isInterposed);
        BasicAction transaction = ActionManager.manager().get(new XidImple(xid).getTransactionUid());
        if (!(transaction instanceof TwoPhaseCoordinator coordinator)
                || coordinator.addSynchronization(synchronization) != AddOutcome.AR_ADDED) {
            fallback.run();
        }
    }

    private record BeforeCompletion(Runnable action) implements Synchronization {
        @Override
        public void beforeCompletion() {
            action.run();
        }

        @Override
        public void afterCompletion(int status) {
        }
    }

    private static TransactionImple findTransaction(Xid xid) {
        return TransactionImple.getTransaction(new XidImple(xid).getTransactionUid());
    }
}
