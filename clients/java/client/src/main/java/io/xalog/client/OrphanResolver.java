package io.xalog.client;

import com.google.protobuf.ByteString;
import io.xalog.v1.BranchState;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.GetBranchResponse;
import io.xalog.v1.RollbackResponse;
import java.lang.System.Logger.Level;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Decides one node's orphans: the branches of a log's earlier runs for which the log has no record.
 *
 * <p>The log may be a copy from the middle of a run, so a missing record alone does not prove a rollback. An orphan is
 * committed if a sibling has committed, rolled back once every sibling has answered otherwise, and waits until then.
 * It is left to an operator if a sibling's commit may have expired, or if an operator has committed a sibling.
 * If the log has not seen the transaction begin, or the orphan's store has lost data, the missing record is no evidence
 * at all, and only a sibling's decision decides the orphan.
 */
final class OrphanResolver {
    private static final System.Logger LOGGER = System.getLogger(OrphanResolver.class.getName());

    private enum Decision { COMMIT, ROLL_BACK, WAIT }

    /** What one sibling shows of the manager's decision. */
    private enum Answer { COMMITTED, POSSIBLY_COMMITTED, ROLLED_BACK, NO_DECISION }

    /** doubt says why the missing record is no evidence of a rollback, or is null. */
    private record Orphan(XalogXid xid, ByteString encodedContext, String doubt) {
    }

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
                GetBranchResponse branch = node.getBranch(xid);
                if (branch.hasInDoubt()) {
                    Orphan orphan = new Orphan(xid, encodedContext, findDoubt(xid, branch));
                    sendDecision(orphan, askSiblings(orphan, context.siblings(), unreachableStoreIds));
                }
            } else if (adapter.isOfUnknownRun(xid, context)) {
                reportDoubt(new Orphan(xid, encodedContext, null), "a JVM with this manager's name prepared it, but "
                        + adapter.getLogPath() + " does not list that JVM's run; restore its decision log, or decide"
                        + " the branch with xalog commit or xalog rollback");
            }
        });
        if (!unreachableStoreIds.isEmpty()) {
            throw XalogException.createUnavailable("no answer from the stores " + unreachableStoreIds, false, null);
        }
    }

    private String findDoubt(XalogXid xid, GetBranchResponse branch) {
        if (branch.getMayHaveLostRecords()) {
            return "its store has accepted a loss of data, which may include its commit";
        }
        return adapter.hasSeenTransaction(xid) ? null : "the decision log has not seen its transaction begin";
    }

    private Decision askSiblings(Orphan orphan, List<BranchContext.Sibling> siblings, Set<String> unreachableStoreIds) {
        Set<Answer> answers = EnumSet.noneOf(Answer.class);
        for (BranchContext.Sibling sibling : siblings) {
            Answer answer = unreachableStoreIds.contains(sibling.storeId()) ? null : tryAskSibling(orphan, sibling);
            if (answer == Answer.COMMITTED) {
                return Decision.COMMIT;
            }
            if (answer == null) {
                unreachableStoreIds.add(sibling.storeId());
            }
            answers.add(answer == null ? Answer.POSSIBLY_COMMITTED : answer);
        }
        if (answers.contains(Answer.POSSIBLY_COMMITTED)) {
            return Decision.WAIT;
        }
        if (orphan.doubt() != null && !answers.contains(Answer.ROLLED_BACK)) {
            reportDoubt(orphan, orphan.doubt());
            return Decision.WAIT;
        }
        return Decision.ROLL_BACK;
    }

    /** Returns null if the sibling's store does not answer. */
    private Answer tryAskSibling(Orphan orphan, BranchContext.Sibling sibling) {
        String reason = "no single registered client reaches it";
        try {
            XalogClient client = OpenClients.findClient(sibling.storeId());
            if (client != null) {
                return askSibling(orphan, sibling, client.getNode());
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

    private Answer askSibling(Orphan orphan, BranchContext.Sibling sibling, NodeApi siblingNode) {
        GetBranchResponse branch = siblingNode.getBranch(sibling.xid());
        boolean isHeuristic = branch.hasHeuristic() || branch.getWasHeuristic();
        String siblingPrefix = "its sibling " + sibling.xid() + " is in store " + sibling.storeId() + ", and ";
        if (branch.getState() == BranchState.BRANCH_STATE_COMMITTED) {
            return isHeuristic
                    ? reportDoubt(orphan, siblingPrefix + "an operator has committed it") : Answer.COMMITTED;
        }
        if (branch.getState() == BranchState.BRANCH_STATE_ROLLED_BACK && !isHeuristic
                && !branch.getMayHaveLostRecords()) {
            return Answer.ROLLED_BACK;
        }
        if (branch.getState() == BranchState.BRANCH_STATE_UNSPECIFIED && orphan.doubt() == null) {
            // Only a rollback reports the retention, of which the node keeps half as a margin for other clocks.
            // A commit of the sibling would be later than the orphan's vote.
            RollbackResponse response = siblingNode.rollBackToResolve(sibling.xid());
            if (response.hasRetainedAgeMs()
                    && node.mayHaveReachedAge(orphan.xid(), orphan.encodedContext(), response.getRetainedAgeMs())) {
                return reportDoubt(orphan, siblingPrefix + "its outcome may have expired");
            }
        }
        return Answer.NO_DECISION;
    }

    private Answer reportDoubt(Orphan orphan, String reason) {
        if (reportedXids.add(orphan.xid())) {
            LOGGER.log(Level.WARNING, "XID " + orphan.xid() + " may stay in doubt for an operator: " + reason);
        }
        return Answer.POSSIBLY_COMMITTED;
    }

    private void sendDecision(Orphan orphan, Decision decision) {
        XalogXid xid = orphan.xid();
        try {
            if (decision == Decision.COMMIT) {
                LOGGER.log(Level.WARNING, "committing XID " + xid + " like its sibling, although the decision log has"
                        + " no record of it; check the transaction's branches in resources other than xalog");
                node.startCommit(xid).response().get();
            } else if (decision == Decision.ROLL_BACK) {
                node.startRollback(xid).response().get();
            }
        } catch (XalogException exception) {
            // The node leaves a vote from before an accepted loss to an operator. The other orphans must not wait.
            if (decision == Decision.ROLL_BACK && exception.getCode() == ErrorCode.ERROR_CODE_INVALID_STATE) {
                reportDoubt(orphan, exception.getMessage());
                return;
            }
            // An operator has decided it, or the manager has committed it and removed its record since the listing.
            if (exception.getCode() != ErrorCode.ERROR_CODE_ALREADY_DECIDED) {
                throw exception;
            }
        }
    }
}
