package io.xalog.client;

import io.xalog.v1.BranchState;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.GetBranchResponse;
import io.xalog.v1.RollbackResponse;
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
 * It is left to an operator if a sibling's commit may have expired, or if an operator has committed a sibling.
 */
final class OrphanResolver {
    private static final System.Logger LOGGER = System.getLogger(OrphanResolver.class.getName());

    private enum Decision { COMMIT, ROLL_BACK, WAIT }

    private final ManagerAdapter adapter;
    private final NodeApi node;
    private final AtomicBoolean isRunning = new AtomicBoolean();
    private final Set<String> reportedStoreIds = ConcurrentHashMap.newKeySet();
    private final Set<XalogXid> reportedXids = ConcurrentHashMap.newKeySet();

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
                GetBranchResponse orphan = node.getBranch(xid);
                if (orphan.hasInDoubt()) {
                    long prepareMillis = orphan.getInDoubt().getPrepareTimeUnixMs();
                    sendDecision(xid, askSiblings(context, prepareMillis, unreachableStoreIds));
                }
            }
        });
        if (!unreachableStoreIds.isEmpty()) {
            throw XalogException.createUnavailable("no answer from the stores " + unreachableStoreIds, false, null);
        }
    }

    private Decision askSiblings(BranchContext context, long prepareMillis, Set<String> unreachableStoreIds) {
        Decision decision = Decision.ROLL_BACK;
        for (BranchContext.Sibling sibling : context.siblings()) {
            Decision answer =
                    unreachableStoreIds.contains(sibling.storeId()) ? null : tryAskSibling(sibling, prepareMillis);
            if (answer == Decision.COMMIT) {
                return answer;
            }
            if (answer == null) {
                unreachableStoreIds.add(sibling.storeId());
            }
            if (answer != Decision.ROLL_BACK) {
                decision = Decision.WAIT;
            }
        }
        return decision;
    }

    /** Returns null if the sibling's store does not answer. */
    private Decision tryAskSibling(BranchContext.Sibling sibling, long prepareMillis) {
        String reason = "no single registered client reaches it";
        try {
            XalogClient client = OpenClients.findClient(sibling.storeId());
            if (client != null) {
                return askSibling(client.getNode(), sibling, prepareMillis);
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

    /** A commit of the sibling would be later than prepareMillis, the time of the orphan's vote. */
    private Decision askSibling(NodeApi siblingNode, BranchContext.Sibling sibling, long prepareMillis) {
        GetBranchResponse branch = siblingNode.getBranch(sibling.xid());
        if (branch.getState() == BranchState.BRANCH_STATE_COMMITTED) {
            return branch.hasHeuristic() || branch.getWasHeuristic()
                    ? leaveToOperator(sibling, "an operator has committed it") : Decision.COMMIT;
        }
        if (branch.getState() == BranchState.BRANCH_STATE_UNSPECIFIED) {
            // Only a rollback reports the retention, of which the node keeps half as a margin for other clocks.
            RollbackResponse response = siblingNode.rollBackToResolve(sibling.xid());
            long ageMillis = Math.abs(System.currentTimeMillis() - prepareMillis);
            if (response.hasRetainedAgeMs() && Long.compareUnsigned(ageMillis, response.getRetainedAgeMs()) >= 0) {
                return leaveToOperator(sibling, "its outcome may have expired");
            }
        }
        return Decision.ROLL_BACK;
    }

    private Decision leaveToOperator(BranchContext.Sibling sibling, String reason) {
        if (reportedXids.add(sibling.xid())) {
            LOGGER.log(Level.WARNING, "the undecided siblings of XID " + sibling.xid() + " in store "
                    + sibling.storeId() + " may stay in doubt for an operator: " + reason);
        }
        return Decision.WAIT;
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
