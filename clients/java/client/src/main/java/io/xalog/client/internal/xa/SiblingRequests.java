package io.xalog.client.internal.xa;

import io.xalog.client.internal.branch.Branch;
import io.xalog.client.internal.branch.BranchTable;
import java.util.List;

/**
 * Sends the requests that a manager is about to make one after another, so that their syncs overlap. Each XA call
 * then only collects its response. Siblings are the branches of one {@link ManagerAdapter#findSiblingGroup}.
 * See journal/java-sibling-requests.md.
 */
public final class SiblingRequests {
    private SiblingRequests() {
    }

    /** For the manager's prepare of the branch. A failure is reported by the prepare of the branch that had it. */
    public static void startPrepares(Branch branch) {
        // After read-only votes alone, Narayana commits the last branch in one phase. A writer's vote prevents that.
        if (!branch.canStartPrepare() || !branch.hasWrites()) {
            return;
        }
        List<Branch> group = BranchTable.listSiblingGroup(branch);
        if (group.size() < 2 || group.stream().anyMatch(sibling -> sibling.getFailure() != null)) {
            return;
        }
        for (int index = 0; index < group.size(); index++) {
            Branch sibling = group.get(index);
            // Without retries, applications rely on the order of enlistment against deadlocks.
            boolean waitsForLocks = !sibling.usesRetries()
                    && group.subList(index + 1, group.size()).stream().anyMatch(Branch::hasDeferredLocks);
            if (!sibling.startPrepare(waitsForLocks)) {
                return;
            }
        }
    }

    /** Requires that the branch has committed: if its first commit finds a rollback, Narayana rolls back the rest. */
    public static void startCommits(Branch branch) {
        for (Branch sibling : BranchTable.listSiblingGroup(branch)) {
            if (sibling != branch) {
                sibling.startEarlyCommit();
            }
        }
    }

    /** For the manager's rollback of the branch, so that its siblings do not keep their locks meanwhile. */
    public static void startRollbacks(Branch branch) {
        BranchTable.listSiblingGroup(branch).forEach(Branch::startAbort);
    }
}
