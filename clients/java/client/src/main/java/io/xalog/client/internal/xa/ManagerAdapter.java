package io.xalog.client.internal.xa;

import com.google.common.collect.MapMaker;
import com.google.protobuf.ByteString;
import io.xalog.client.InternalAccess;
import io.xalog.client.Retries;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.Failures;
import io.xalog.client.internal.Store;
import io.xalog.client.internal.branch.Branch;
import io.xalog.client.internal.branch.BranchTable;
import io.xalog.client.internal.recovery.OrphanResolver;
import io.xalog.client.internal.recovery.RegisteredStores;
import io.xalog.client.internal.retry.TransactionAttempt;
import io.xalog.client.log.DecisionLog;
import io.xalog.client.log.RunHistory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/**
 * What the client knows about one transaction manager beyond XA. Applications use
 * {@code NarayanaRecoveryHelper} or {@code AtomikosResource} instead.
 *
 * <p>A manager rolls back every branch that has its name and no record in its log, which is wrong if the decision
 * is in another log. Each prepare therefore names its run, and recovery lists only those of its own log.
 */
public abstract class ManagerAdapter {
    /** By XID format. Each manager is a singleton in its JVM. */
    private static final Map<Integer, ManagerAdapter> INSTALLED = new ConcurrentHashMap<>();

    private final int formatId;
    private final DecisionLog log;
    private final RunHistory runs;
    private final Set<Store> registeredStores = Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

    /** Starts a run on the log. */
    protected ManagerAdapter(int formatId, DecisionLog log) {
        this.formatId = formatId;
        this.log = log;
        runs = new RunHistory(log);
    }

    /** Whether the XID has this manager's name, and the log has no record of its transaction. */
    protected abstract boolean lacksRecord(Xid xid);

    /** Whether the log has seen the transaction begin. Requires that the XID has this manager's format and name. */
    public abstract boolean hasSeenTransaction(Xid xid);

    /** A Unix time in milliseconds, by the manager's clock, that precedes the transaction. Empty if xid has none. */
    public OptionalLong findEarliestStartMillis(Xid xid) {
        return OptionalLong.empty();
    }

    /** Whether recovery may see a branch that names no log, or an earlier run. */
    protected abstract boolean acceptsUnmarkedBranch(Xid xid);

    /** This thread's transaction, compared by identity. Null if it has none. */
    public abstract Object getCurrentTransaction();

    /** The transaction that is enlisting xid, as {@link #getCurrentTransaction} returns it on its own thread. */
    public Object findEnlistingTransaction(Xid xid) {
        return getCurrentTransaction();
    }

    /** For a result of {@link #getCurrentTransaction}, if the manager does not tell its resources of a suspension. */
    public boolean isSuspended(Object transaction) {
        return false;
    }

    /** The state of this thread's transaction, compared by equals. Null if it has none. */
    protected abstract ManagedTransaction findManagedTransaction();

    /** Must run on each thread that works in a transaction, so that {@link Retries} learns of every commit. */
    protected final void reportCurrentTransaction() {
        TransactionAttempt.observeTransaction(this::findManagedTransaction);
    }

    /** For a manager that can begin a transaction without a lookup that finds it. The next report replaces this one. */
    protected static void reportNewTransaction(ManagedTransaction transaction) {
        TransactionAttempt.observeTransaction(() -> transaction);
    }

    /** This thread's transactions, at most one of each manager. */
    public static List<ManagedTransaction> listCurrentTransactions() {
        List<ManagedTransaction> transactions = new ArrayList<>(0);
        for (ManagerAdapter adapter : INSTALLED.values()) {
            ManagedTransaction transaction = adapter.findManagedTransaction();
            if (transaction != null) {
                transactions.add(transaction);
            }
        }
        return transactions;
    }

    /**
     * Called when a branch starts. Returns equal values for the branches of one transaction that the manager will
     * call with no other resource between them, or null if that is unknown. The client overlaps their requests.
     */
    public Object findSiblingGroup(Xid xid) {
        return null;
    }

    /**
     * Called when a branch starts. Returns whether it may acquire locks during the prepare phase. The adapter must
     * then run sender before any resource other than xalog's votes, because that may release its read locks. An
     * exception from sender must roll the transaction back.
     */
    public boolean tryDeferLocks(Xid xid, Runnable sender) {
        return false;
    }

    public static boolean isXalogResource(XAResource resource) {
        return InternalAccess.isXalogResource(resource);
    }

    /** Applies this adapter to every branch that starts with its XID format from now on. */
    public final void installAdapter() {
        INSTALLED.put(formatId, this);
    }

    /** Requires that the manager has stopped. */
    public final void uninstallAdapter() {
        INSTALLED.remove(formatId, this);
    }

    /**
     * Starts to decide the node's orphans, and returns the resource for the manager's recovery. Its recover omits the
     * branches of other logs, and the orphans, which the manager would roll back without asking their siblings.
     * resourceName is the manager's name for the node, or null if it has none; the endpoint then stands for it.
     */
    public final XAResource startRecovery(XalogClient client, String resourceName) {
        Store store = InternalAccess.getStore(client);
        if (log.isDiskless()) {
            store.getStub().requireStoreWithoutMemory(store.toString());
            registeredStores.add(store);
            return InternalAccess.createResourceWithoutRecovery(store);
        }
        RegisteredStores.addStore(store);
        store.getStub().rememberStore(log, resourceName == null ? store.getEndpoint() : resourceName);
        registeredStores.add(store);
        OrphanResolver resolver = new OrphanResolver(this, store.getStub());
        resolver.startResolution();
        return InternalAccess.createRecoveryResource(store, (xid, encodedContext) -> {
            BranchContext context = BranchContext.parseContext(xid, encodedContext);
            if (isOrphan(xid, context)) {
                // The node may have finished its prepare after the resolver's last pass.
                resolver.startResolution();
                return false;
            }
            if (!encodedContext.isEmpty() && context.runId().equals(runs.getCurrentRunId())) {
                return true;
            }
            // An imported log ID may be a copy of another manager's, so it does not replace the check of the name.
            return (encodedContext.isEmpty() || runs.isEarlierRun(context.runId())) && acceptsUnmarkedBranch(xid);
        });
    }

    /** Only {@link #startRecovery} makes a client refuse an old disk, and recovers its branches. */
    public static void checkRegistration(Store store, XalogXid xid) {
        ManagerAdapter adapter = findAdapter(xid);
        if (adapter != null && !adapter.registeredStores.contains(store)) {
            throw new IllegalStateException(store + " is not registered with the transaction manager, so it would"
                    + " accept an old disk and its branches would not be recovered; pass this object to"
                    + " NarayanaRecoveryHelper.registerClients or to an AtomikosResource. For a store that a fleet file"
                    + " has gained, Narayana needs registerFleet, and Atomikos needs a restart");
        }
    }

    public final boolean isOrphan(XalogXid xid, BranchContext context) {
        return runs.isEarlierRun(context.runId()) && xid.getFormatId() == formatId && lacksRecord(xid);
    }

    /** Whether a JVM with this manager's name prepared the branch in a run that this log does not list. */
    public final boolean isOfUnknownRun(XalogXid xid, BranchContext context) {
        return xid.getFormatId() == formatId && !context.runId().isEmpty()
                && !context.runId().equals(runs.getCurrentRunId()) && !runs.isEarlierRun(context.runId())
                && lacksRecord(xid);
    }

    public final Path getLogPath() {
        return log.getPath();
    }

    /** Returns null if no adapter is installed for the XID's format. */
    public static ManagerAdapter findAdapter(Xid xid) {
        return INSTALLED.get(xid.getFormatId());
    }

    /** Connects the siblings' clients that do not know their store yet. */
    public static ByteString buildCoordinatorContext(Branch branch) {
        ManagerAdapter adapter = findAdapter(branch.getXid());
        if (adapter == null) {
            return ByteString.EMPTY;
        }
        if (adapter.log.isDiskless()) {
            throw Failures.createInvalidArgument(
                    DecisionLog.DISKLESS_PROPERTY + " is set, so nothing could decide a prepared branch after a crash");
        }
        List<BranchContext.Sibling> siblings = BranchTable.listBranches(branch.getXid()).stream()
                .filter(sibling -> sibling != branch && sibling.needsVote())
                .map(sibling -> new BranchContext.Sibling(findStoreId(sibling.getStore()), sibling.getXid()))
                .toList();
        return BranchContext.encodeContext(branch.getXid(), adapter.runs.getCurrentRunId(), siblings);
    }

    private static String findStoreId(Store store) {
        String storeId = store.getKnownStoreId();
        return storeId == null ? store.getStoreId() : storeId;
    }
}
