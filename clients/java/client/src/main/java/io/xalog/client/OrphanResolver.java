package io.xalog.client;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Finds one node's orphans: the branches of a log's earlier runs for which the log has no record. The log may be a copy
 * from the middle of a run, so a missing record alone does not prove a rollback, and {@link SiblingResolver} decides.
 */
final class OrphanResolver {
    private final ManagerAdapter adapter;
    private final NodeApi node;
    private final SiblingResolver siblingResolver;
    private final AtomicBoolean isRunning = new AtomicBoolean();

    OrphanResolver(ManagerAdapter adapter, NodeApi node) {
        this.adapter = adapter;
        this.node = node;
        siblingResolver = new SiblingResolver(node);
    }

    /** Continues in the background until the node has no orphan. */
    void startResolution() {
        if (isRunning.compareAndSet(false, true)) {
            node.retryInBackground("xalog-orphan-resolver", () -> {
                resolveOrphans();
                isRunning.set(false);
            });
        }
    }

    private void resolveOrphans() {
        // A silent store delays a pass by one timeout, not by one for each orphan.
        Set<String> unreachableStoreIds = new HashSet<>();
        node.recover().forEach((xid, encodedContext) -> {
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
            throw XalogException.createUnavailable("no answer from the stores " + unreachableStoreIds, false, null);
        }
    }
}
