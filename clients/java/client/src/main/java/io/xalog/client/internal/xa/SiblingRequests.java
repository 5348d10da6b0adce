package io.xalog.client.internal.xa;

import io.xalog.client.internal.branch.Branch;
import io.xalog.client.internal.branch.BranchTable;
import io.xalog.client.internal.transport.StoreStub;
import java.util.List;
import javax.transaction.xa.XAException;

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

    /**
     * For the manager's commit of the branch. If its first commit finds a rollback, Narayana rolls back the rest. So
     * the siblings' commits wait for this one, unless no operator can have decided the branch.
     */
    public static void commitBranch(Branch branch) throws XAException {
        boolean isSimultaneous = branch.isProtectedFromOperators();
        StoreStub.Decision commit = branch.startCommit();
        List<StoreStub.Decision> siblingCommits = isSimultaneous ? startCommits(branch) : List.of();
        XaDecisions results = new XaDecisions(branch.getXid(), true, true);
        try {
            results.waitForResults(List.of(commit));
        } catch (XAException failure) {
            if (failure.errorCode == XAException.XA_HEURRB) {
                // After a pause. Unless they have rolled back too, this reports a mixed outcome instead.
                results.waitForResults(siblingCommits);
            }
            throw failure;
        }
        if (!isSimultaneous) {
            startCommits(branch);
        }
    }

    private static List<StoreStub.Decision> startCommits(Branch branch) {
        return BranchTable.listSiblingGroup(branch).stream()
                .filter(sibling -> sibling != branch && sibling.isPrepared())
                .map(Branch::startCommit)
                .toList();
    }

    /** For the manager's rollback of the branch, so that its siblings do not keep their locks meanwhile. */
    public static void startRollbacks(Branch branch) {
        BranchTable.listSiblingGroup(branch).forEach(Branch::startAbort);
    }
}
