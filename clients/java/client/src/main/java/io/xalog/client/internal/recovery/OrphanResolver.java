package io.xalog.client.internal.recovery;

import io.xalog.client.internal.Failures;
import io.xalog.client.internal.transport.StoreStub;
import io.xalog.client.internal.xa.BranchContext;
import io.xalog.client.internal.xa.ManagerAdapter;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Finds one node's orphans: the branches of a log's earlier runs for which the log has no record. The log may be a copy
 * from the middle of a run, so a missing record alone does not prove a rollback, and {@link SiblingResolver} decides.
 */
public final class OrphanResolver {
    private final ManagerAdapter adapter;
    private final StoreStub stub;
    private final SiblingResolver siblingResolver;
    private final AtomicBoolean isRunning = new AtomicBoolean();

    public OrphanResolver(ManagerAdapter adapter, StoreStub stub) {
        this.adapter = adapter;
        this.stub = stub;
        siblingResolver = new SiblingResolver(stub);
    }

    /** Continues in the background until the node has no orphan. */
    public void startResolution() {
        if (isRunning.compareAndSet(false, true)) {
            stub.retryInBackground("xalog-orphan-resolver", () -> {
                resolveOrphans();
                isRunning.set(false);
            });
        }
    }

    private void resolveOrphans() {
        // A silent store delays a pass by one timeout, not by one for each orphan.
        Set<String> unreachableStoreIds = new HashSet<>();
        stub.recover().forEach((xid, encodedContext) -> {
            BranchContext context = BranchContext.parseContext(xid, encodedContext);
            if (adapter.isOrphan(xid, context)) {
                siblingResolver.resolveOrphan(xid, adapter.hasSeenTransaction(xid), unreachableStoreIds);
            } else if (adapter.isOfUnknownRun(xid, context)) {
                siblingResolver.reportDoubt(xid, "a JVM with this manager's name prepared it, but "
                        + adapter.getLogPath() + " does not list that JVM's run; restore its decision log, or decide"
                        + " the branch with xalog commit or xalog rollback");
            }
        });
        if (!unreachableStoreIds.isEmpty()) {
            throw Failures.createUnavailable("no answer from the stores " + unreachableStoreIds, false, null);
        }
    }
}
