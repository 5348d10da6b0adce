package io.xalog.client;

import io.xalog.client.internal.branch.Branch;
import io.xalog.client.internal.branch.ParallelRequests;
import io.xalog.v1.Operation;
import io.xalog.v1.OperationResult;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Runs {@link Operations} on several stores in parallel, with one wait. The stores take their locks in no order, so
 * use it under {@link Retries}; otherwise only the lock timeout ends a deadlock. It is not thread-safe.
 */
public final class OperationBatch {
    private final List<Branch> branches = new ArrayList<>(4);
    private final List<List<Operation>> branchOperations = new ArrayList<>(4);
    /** For each operation, the index of its branch. */
    private final List<Integer> branchIndexes = new ArrayList<>();

    /** Adds operations in the session's current transaction. A store runs its operations in the order of addition. */
    public OperationBatch addOperations(KeyValueSession session, Operation... operations) {
        List<Operation> addition = List.of(operations);
        Branch branch = session.getBranch();
        if (!addition.isEmpty() && !branches.contains(branch)) {
            branches.add(branch);
            branchOperations.add(new ArrayList<>());
        }
        int branchIndex = branches.indexOf(branch);
        for (Operation operation : addition) {
            branchOperations.get(branchIndex).add(operation);
            branchIndexes.add(branchIndex);
        }
        return this;
    }

    /**
     * Returns one result for each operation, in the order of addition.
     *
     * @throws XalogException at the first failure on any store, which makes the transaction rollback-only
     */
    public List<OperationResult> execute() {
        return Branch.callWithLocks(branches, () -> {
            try {
                return collectResults(ParallelRequests.runRequests(
                        branches, branch -> branch.startOperations(branchOperations.get(branches.indexOf(branch)))));
            } catch (RuntimeException | Error failure) {
                branches.forEach(branch -> branch.markRollbackOnly(failure));
                throw failure;
            }
        });
    }

    private List<OperationResult> collectResults(ParallelRequests requests) {
        List<Iterator<OperationResult>> branchResults =
                requests.getAnsweredRequests().stream().map(request -> request.getResults().iterator()).toList();
        return branchIndexes.stream().map(branchIndex -> branchResults.get(branchIndex).next()).toList();
    }
}
