package io.xalog.client;

import com.google.protobuf.ByteString;
import io.xalog.v1.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/**
 * What the client knows about one transaction manager beyond XA. Applications use
 * {@code NarayanaRecoveryHelper} or {@code AtomikosResource} instead.
 *
 * <p>A manager rolls back every branch that has its name and no record in its log, which is wrong if the decision
 * is in another log. Each prepare therefore names its log, and recovery lists only the branches of its own.
 */
public abstract class ManagerAdapter {
    /** By XID format. Each manager is a singleton in its JVM. */
    private static final Map<Integer, ManagerAdapter> INSTALLED = new ConcurrentHashMap<>();

    private final int formatId;
    /** Null if the log is not in a directory. */
    private final LogIdentity identity;

    /** identityFile is in the directory of the manager's log, or null if the log has none. */
    protected ManagerAdapter(int formatId, Path identityFile) {
        this.formatId = formatId;
        try {
            identity = identityFile == null ? null : LogIdentity.openFile(identityFile);
        } catch (IOException exception) {
            throw new UncheckedIOException(
                    "cannot open the log ID file " + identityFile.toAbsolutePath() + ": " + exception, exception);
        }
    }

    /** Whether the log shows that a branch of an earlier run will never be committed. */
    protected abstract boolean isOrphan(Xid xid);

    /** Whether recovery may see a branch that names no log. */
    protected abstract boolean acceptsUnmarkedBranch(Xid xid);

    /** This thread's transaction, compared by identity. Always null if the manager reports suspensions through XA. */
    protected abstract Object getCurrentTransaction();

    /**
     * Called when a branch starts. Returns equal values for the branches of one transaction that the manager will
     * call with no other resource between them, or null if that is unknown. The client overlaps their requests.
     */
    protected Object findSiblingGroup(Xid xid) {
        return null;
    }

    /** Whether the manager collects the votes of siblingGroup before those of the other participants so far. */
    protected boolean isPreparedFirst(Xid xid, Object siblingGroup) {
        return false;
    }

    /**
     * Runs action before the first vote if the transaction then has a resource other than xalog's. An exception rolls
     * the transaction back. Requires {@link #isPreparedFirst}.
     */
    protected void runBeforeOtherVotes(Xid xid, Runnable action) {
        action.run();
    }

    protected static boolean isXalogResource(XAResource resource) {
        return resource instanceof XalogXaResource;
    }

    /** Applies this adapter to every branch that starts with its XID format from now on. */
    protected final void installAdapter() {
        INSTALLED.put(formatId, this);
    }

    /** Requires that the manager has stopped, because another run may then take over its log. */
    protected final void uninstallAdapter() {
        INSTALLED.remove(formatId, this);
        try {
            if (identity != null) {
                identity.close();
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** A resource whose recover omits the branches of other logs. */
    public final XAResource createRecoveryResource(XalogClient client) {
        return new XalogXaResource(client, (xid, context) ->
                context.isEmpty() ? acceptsUnmarkedBranch(xid) : identity != null && identity.isSameLog(context));
    }

    /**
     * Rolls back the undecided branches of earlier runs as soon as the node answers. The managers wait for minutes,
     * because they cannot tell those from branches that are about to be decided.
     */
    public final void startOrphanRollback(XalogClient client) {
        if (identity != null) {
            client.getNode().retryInBackground("xalog-orphan-rollback", () -> rollBackOrphans(client.getNode()));
        }
    }

    private void rollBackOrphans(NodeApi node) {
        for (XalogXid xid : node.recover((candidate, context) -> identity.isEarlierRun(context))) {
            try {
                // After uninstallAdapter, another run's branches may be those of a later run.
                if (INSTALLED.get(formatId) == this && isOrphan(xid)) {
                    node.rollback(xid);
                }
            } catch (XalogException exception) {
                // The manager may have committed the branch and deleted its record since the node listed it.
                if (exception.getCode() != ErrorCode.ERROR_CODE_ALREADY_DECIDED) {
                    throw exception;
                }
            }
        }
    }

    /** Returns null if no adapter is installed for the XID's format. */
    static ManagerAdapter findAdapter(Xid xid) {
        return INSTALLED.get(xid.getFormatId());
    }

    static ByteString getCoordinatorContext(Xid xid) {
        ManagerAdapter adapter = findAdapter(xid);
        return adapter == null || adapter.identity == null ? ByteString.EMPTY : adapter.identity.getContext();
    }
}
