package io.xalog.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** One request on each of several branches, with one wait for all of them. Requires their execution locks. */
final class ParallelRequests {
    private final List<Branch.Request> requests = new ArrayList<>(4);
    /** The first one caused the others. */
    private final List<XalogException> failures = new ArrayList<>(0);
    private boolean hasUnsentRequest;

    private ParallelRequests() {
    }

    /** Returns at the first failure, so that the other branches can give up their locks at once. */
    static ParallelRequests runRequests(List<Branch> branches, Function<Branch, Branch.Request> starter) {
        ParallelRequests result = new ParallelRequests();
        List<Call> calls = new ArrayList<>(branches.size());
        int failedIndex = -1;
        try {
            for (Branch branch : branches) {
                Branch.Request request = starter.apply(branch);
                result.requests.add(request);
                calls.add(request.getCall());
            }
            failedIndex = Call.waitForFirstFailure(calls);
        } catch (XalogException failure) {
            result.hasUnsentRequest = true;
            result.failures.add(failure);
            branches.forEach(branch -> branch.markRollbackOnly(failure));
            branches.get(calls.size()).reportToAttempt(failure);
        } finally {
            calls.forEach(Call::abandonCall);
        }
        // The cause is read first, so that it becomes the transaction's failure.
        for (int offset = 0; offset < calls.size(); offset++) {
            try {
                result.requests.get((Math.max(failedIndex, 0) + offset) % calls.size()).getResponse();
            } catch (XalogException failure) {
                result.failures.add(failure);
            }
        }
        return result;
    }

    /** Whether one of the requests is certain never to produce a vote. */
    boolean excludesVote() {
        return hasUnsentRequest || !failures.isEmpty() && failures.stream().anyMatch(XalogException::excludesVote);
    }

    /** Returns the requests in the order of their branches, or throws the first failure. */
    List<Branch.Request> getAnsweredRequests() {
        if (!failures.isEmpty()) {
            throw failures.get(0);
        }
        return requests;
    }
}
