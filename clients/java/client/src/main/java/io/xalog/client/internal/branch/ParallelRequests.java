package io.xalog.client.internal.branch;

import io.xalog.client.XalogException;
import io.xalog.client.internal.Failures;
import io.xalog.client.internal.transport.StoreCall;
import io.xalog.client.internal.transport.StoreLatency;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** One request on each of several branches, with one wait for all of them. Requires their execution locks. */
public final class ParallelRequests {
    private final List<Branch> branches;
    private final Branch.Request[] requests;
    /** The first one caused the others. */
    private final List<XalogException> failures = new ArrayList<>(0);
    private boolean hasUnsentRequest;

    private ParallelRequests(List<Branch> branches) {
        this.branches = branches;
        requests = new Branch.Request[branches.size()];
    }

    /** Returns at the first failure, so that the other branches can give up their locks at once. */
    public static ParallelRequests runRequests(List<Branch> branches, Function<Branch, Branch.Request> starter) {
        ParallelRequests result = new ParallelRequests(branches);
        for (List<Branch> stage : planStages(branches)) {
            if (result.failures.isEmpty()) {
                result.runStage(stage, starter);
            } else {
                result.recordUnsentRequest();
            }
        }
        return result;
    }

    /**
     * The branches on a much slower or silent store go first, because their siblings' locks would delay transactions
     * that never use it. JVMs may disagree on the order, so this applies only under Retries.
     */
    private static List<List<Branch>> planStages(List<Branch> branches) {
        long maxLatencyNanos = 0;
        for (Branch branch : branches) {
            if (!branch.usesRetries() || branch.mayHoldLocks()) {
                return List.of(branches);
            }
            maxLatencyNanos = Math.max(maxLatencyNanos, branch.getStore().getStub().estimateLatencyNanos());
        }
        List<Branch> slow = new ArrayList<>(branches.size());
        List<Branch> fast = new ArrayList<>(0);
        for (Branch branch : branches) {
            long latencyNanos = branch.getStore().getStub().estimateLatencyNanos();
            (StoreLatency.isMuchFaster(latencyNanos, maxLatencyNanos) ? fast : slow).add(branch);
        }
        return fast.isEmpty() ? List.of(branches) : List.of(slow, fast);
    }

    private void recordUnsentRequest() {
        hasUnsentRequest = true;
        branches.forEach(branch -> branch.markRollbackOnly(failures.get(0)));
    }

    private void runStage(List<Branch> stage, Function<Branch, Branch.Request> starter) {
        List<Branch.Request> stageRequests = new ArrayList<>(stage.size());
        List<StoreCall> calls = new ArrayList<>(stage.size());
        int failedIndex = -1;
        try {
            for (Branch branch : stage) {
                Branch.Request request = starter.apply(branch);
                requests[branches.indexOf(branch)] = request;
                stageRequests.add(request);
                calls.add(request.getCall());
            }
            failedIndex = StoreCall.waitForFirstFailure(calls);
        } catch (XalogException failure) {
            failures.add(failure);
            recordUnsentRequest();
            stage.get(calls.size()).reportToAttempt(failure);
        } finally {
            calls.forEach(StoreCall::abandonCall);
        }
        // The cause is read first, so that it becomes the transaction's failure.
        for (int offset = 0; offset < calls.size(); offset++) {
            try {
                stageRequests.get((Math.max(failedIndex, 0) + offset) % calls.size()).getResponse();
            } catch (XalogException failure) {
                failures.add(failure);
            }
        }
    }

    /** Whether one of the requests is certain never to produce a vote. */
    public boolean excludesVote() {
        return hasUnsentRequest || !failures.isEmpty() && failures.stream().anyMatch(Failures::excludesVote);
    }

    /** Returns the requests in the order of their branches, or throws the failure that a retry cannot avoid. */
    public List<Branch.Request> getAnsweredRequests() {
        if (!failures.isEmpty()) {
            throw failures.stream().reduce((first, later) -> Failures.hidesCondition(first, later) ? later : first)
                    .orElseThrow();
        }
        return List.of(requests);
    }
}
