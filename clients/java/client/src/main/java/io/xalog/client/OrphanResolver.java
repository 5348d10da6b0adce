package io.xalog.client;

import io.xalog.v1.BranchState;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.GetBranchResponse;
import java.lang.System.Logger.Level;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Decides one node's orphans: the branches of a log's earlier runs for which the log has no record.
 *
 * <p>The log may be a copy from the middle of a run, so a missing record alone does not prove a rollback. An orphan is
 * committed if a sibling has committed, rolled back once every sibling has answered otherwise, and waits until then.
 */
final class OrphanResolver {
    private static final System.Logger LOGGER = System.getLogger(OrphanResolver.class.getName());

    private enum Decision { COMMIT, ROLL_BACK, WAIT }

    private final ManagerAdapter adapter;
    private final NodeApi node;
    private final AtomicBoolean isRunning = new AtomicBoolean();
    private final Set<String> reportedStoreIds = ConcurrentHashMap.newKeySet();

    OrphanResolver(ManagerAdapter adapter, NodeApi node) {
        this.adapter = adapter;
        this.node = node;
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
                sendDecision(xid, askSiblings(context, unreachableStoreIds));
            }
        });
        if (!unreachableStoreIds.isEmpty()) {
            throw XalogException.createUnavailable("no answer from the stores " + unreachableStoreIds, false, null);
        }
    }

    private Decision askSiblings(BranchContext context, Set<String> unreachableStoreIds) {
        Decision decision = Decision.ROLL_BACK;
        for (BranchContext.Sibling sibling : context.siblings()) {
            GetBranchResponse branch = unreachableStoreIds.contains(sibling.storeId()) ? null : findBranch(sibling);
            if (branch == null) {
                unreachableStoreIds.add(sibling.storeId());
                decision = Decision.WAIT;
            } else if (branch.getState() == BranchState.BRANCH_STATE_COMMITTED && !branch.hasHeuristic()) {
                return Decision.COMMIT;
            }
        }
        return decision;
    }

    /** Returns null if the sibling's store does not answer. */
    private GetBranchResponse findBranch(BranchContext.Sibling sibling) {
        String reason = "no single registered client reaches it";
        try {
            XalogClient client = OpenClients.findClient(sibling.storeId());
            if (client != null) {
                return client.getNode().getBranch(sibling.xid());
            }
        } catch (XalogException exception) {
            reason = exception.getMessage();
        }
        if (reportedStoreIds.add(sibling.storeId())) {
            LOGGER.log(Level.WARNING, "undecided branches stay in doubt until store " + sibling.storeId()
                    + " reports the state of their siblings, such as XID " + sibling.xid() + ": " + reason);
        }
        return null;
    }

    private void sendDecision(XalogXid xid, Decision decision) {
        try {
            if (decision == Decision.COMMIT) {
                LOGGER.log(Level.WARNING, "committing XID " + xid + " like its sibling, although the decision log has"
                        + " no record of it; check the transaction's branches in resources other than xalog");
                node.startCommit(xid).get();
            } else if (decision == Decision.ROLL_BACK) {
                node.rollback(xid);
            }
        } catch (XalogException exception) {
            // An operator has decided it, or the manager has committed it and removed its record since the listing.
            if (exception.getCode() != ErrorCode.ERROR_CODE_ALREADY_DECIDED) {
                throw exception;
            }
        }
    }
}
