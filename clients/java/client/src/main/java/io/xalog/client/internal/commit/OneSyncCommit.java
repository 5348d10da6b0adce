package io.xalog.client.internal.commit;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.xalog.client.InternalAccess;
import io.xalog.client.OutcomeUnknownException;
import io.xalog.client.XalogException;
import io.xalog.client.XalogFleet;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.Failures;
import io.xalog.client.internal.Futures;
import io.xalog.client.internal.branch.Branch;
import io.xalog.client.internal.branch.BranchTable;
import io.xalog.client.internal.branch.FleetBranch;
import io.xalog.client.internal.branch.OperatorDelay;
import io.xalog.client.internal.branch.ParallelRequests;
import io.xalog.client.internal.commit.MarkedTransaction.Voter;
import io.xalog.client.internal.commit.ParticipantStates.Resolution;
import io.xalog.v1.BranchState;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.MultiplexResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The owner's side of a fleet's one-phase commit. The transaction is committed once every store's marked vote is
 * durable, so the caller waits for one sync, nothing is logged in this JVM, and the commits follow in the background.
 * A single store commits at once instead of voting. journal/java-single-resource.md has the design.
 */
public final class OneSyncCommit {
    private static final int MAX_UNKNOWN_COUNT = 50_000;
    private static final long RESOLUTION_INTERVAL_MILLIS = 1000;
    /** These bound the wait for a decision's response, which can only reveal an operator's contrary one. */
    private static final long PREPARED_ROLLBACK_TIMEOUT_MILLIS = 5000;
    private static final long UNANSWERED_ROLLBACK_TIMEOUT_MILLIS = 1000;
    /** The latest commits that were reported as unknown, by both the manager's XID and the ordered one. */
    private static final Cache<XalogXid, OneSyncCommit> UNKNOWN_COMMITS =
            CacheBuilder.newBuilder().maximumSize(2 * MAX_UNKNOWN_COUNT).build();

    public enum Outcome {
        COMMITTED,
        ROLLED_BACK,
        /** An operator has decided a branch against the others. */
        MIXED,
        UNKNOWN,
    }

    private final FleetCoordinator fleet;
    /** Null if the transaction has used no store. */
    private final XalogXid orderedXid;
    private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    private final long startNanos;
    private volatile CompletableFuture<Void> rollbackDelivery = CompletableFuture.completedFuture(null);

    public OneSyncCommit(FleetCoordinator fleet, XalogXid orderedXid) {
        this.fleet = fleet;
        this.orderedXid = orderedXid;
        startNanos = fleet.getNanoTime();
    }

    /** Returns null unless {@link #createUnknownOutcome} has recorded the XID. */
    public static OneSyncCommit findUnknownCommit(XalogXid xid) {
        return UNKNOWN_COMMITS.getIfPresent(xid);
    }

    /** Keeps this commit for the manager's replay and for {@link #resolveOutcome}. cause may be null. */
    public OutcomeUnknownException createUnknownOutcome(XalogXid managerXid, Throwable cause) {
        XalogXid xid = orderedXid == null ? managerXid : orderedXid;
        UNKNOWN_COMMITS.put(managerXid, this);
        UNKNOWN_COMMITS.put(xid, this);
        return InternalAccess.createUnknownOutcome(
                xid, "no store has confirmed its rollback" + (cause == null ? "" : " after " + cause), cause);
    }

    /** See {@link XalogFleet#resolveOutcome}. */
    public static boolean resolveOutcome(XalogXid xid) {
        OneSyncCommit commit = findUnknownCommit(xid);
        if (commit == null) {
            throw InternalAccess.createUnknownOutcome(
                    xid, "this JVM has no record of it; use `xalog transaction`", null);
        }
        return switch (commit.waitForOutcome()) {
            case COMMITTED -> true;
            case ROLLED_BACK -> false;
            case MIXED -> throw InternalAccess.createUnknownOutcome(xid, "an operator has split the transaction", null);
            case UNKNOWN -> throw commit.createUnknownOutcome(xid, null);
        };
    }

    /** Waits for up to the request timeout, and ignores interruption. */
    public Outcome waitForOutcome() {
        return outcome.isDone() ? outcome.join() : Futures.joinFuture(
                fleet.completeOnTimeout(outcome.copy(), Outcome.UNKNOWN, fleet.getRequestTimeout().toMillis()));
    }

    /** Has no timeout. */
    CompletableFuture<Outcome> getOutcome() {
        return outcome;
    }

    /**
     * Completes when each store that may have voted has answered its rollback, if any. Requires that the future of
     * {@link #commitBranches} is complete.
     */
    public CompletableFuture<Void> getRollbackDelivery() {
        return rollbackDelivery;
    }

    /**
     * Returns after every vote or the first failure. The future completes when no commit is left to send, with whether
     * the stores may discard the outcome. Requires the execution locks of branches, which are all those of parent.
     */
    public CompletableFuture<Boolean> commitBranches(FleetBranch parent, List<Branch> branches) {
        List<Branch> voters = List.of();
        // Set for as long as a resolver could find every vote.
        MarkedTransaction transaction = null;
        try {
            voters = parent.selectVoters();
            if (voters.size() > 1) {
                parent.checkSeriesOwnership(voters.stream().map(Branch::selectVoteStream).toList());
            }
            MarkedTransaction description = describeTransaction(voters);
            ByteString context = description.encodeContext();
            // Read-only votes alone leave nothing in doubt, so they can always be reported as rolled back.
            boolean isReadOnly = BranchTable.permitsReadOnlyVotes(parent.getXid());
            transaction = isReadOnly ? null : description;
            ParallelRequests votes = ParallelRequests.runRequests(voters, voters.size() == 1 && !isReadOnly
                    ? Branch::startOnePhaseCommit : branch -> branch.startMarkedVote(isReadOnly, context));
            transaction = votes.excludesVote() ? null : transaction;
            votes.getAnsweredRequests();
        } catch (RuntimeException | Error failure) {
            parent.markRollbackOnly(failure);
            if (failure instanceof XalogException exception) {
                parent.reportToAttempt(exception);
            }
            return transaction == null ? applyDecision(branches, false, Outcome.ROLLED_BACK)
                    : withdrawVotes(transaction, voters, branches);
        }
        return applyDecision(branches, true, Outcome.COMMITTED);
    }

    /** Lists the readers too, because a reader that has lost its locks must prevent the commit. */
    private MarkedTransaction describeTransaction(List<Branch> branches) {
        List<Voter> voters = new ArrayList<>(branches.size());
        for (Branch branch : branches) {
            Voter voter = new Voter(branch.getStore().getStub().getHistoryPoint());
            for (int index = 0; index < voters.size(); index++) {
                // A resolver would count one vote twice.
                if (voters.get(index).storeKey() == voter.storeKey()) {
                    throw Failures.createInvalidArgument(branches.get(index).getStore() + " and "
                            + branch.getStore() + " both have the store ID " + branch.getStore().getKnownStoreId());
                }
            }
            voters.add(voter);
        }
        return new MarkedTransaction(orderedXid, voters);
    }

    private CompletableFuture<Boolean> withdrawVotes(
            MarkedTransaction transaction, List<Branch> voters, List<Branch> branches) {
        CompletableFuture<ParticipantStates> result = new CompletableFuture<>();
        transaction.rollBackAsOwner((voter, request) ->
                        voters.get(transaction.voters().indexOf(voter)).getStore().getStub().deliverDecision(request))
                .thenApply(states -> states.hasDecision() && result.complete(states));
        continueAsResolver(transaction, result);
        return result.thenCompose(states -> {
            if (!states.hasDecision()) {
                outcome.complete(Outcome.UNKNOWN);
                return CompletableFuture.completedFuture(false);
            }
            boolean isCommit = states.getResolution() == Resolution.COMMIT;
            return applyDecision(branches, isCommit,
                    states.isSplit() ? Outcome.MIXED : isCommit ? Outcome.COMMITTED : Outcome.ROLLED_BACK);
        });
    }

    /** A store that has answered with a fence may get the decision from a resolver that reaches the others. */
    private void continueAsResolver(MarkedTransaction transaction, CompletableFuture<ParticipantStates> result) {
        fleet.scheduleTask(RESOLUTION_INTERVAL_MILLIS, () -> {
            if (!result.isDone()) {
                transaction.findDecision(fleet.getResolver()::sendRequest).thenAccept(states -> {
                    if (states.getResolution() == Resolution.WAIT) {
                        continueAsResolver(transaction, result);
                    } else {
                        result.complete(states);
                    }
                });
            }
        });
    }

    /** The requests precede the report, so that the caller's next transaction follows them on each stream. */
    private CompletableFuture<Boolean> applyDecision(List<Branch> branches, boolean isCommit, Outcome report) {
        CompletableFuture<Boolean> mayRelease = CompletableFuture.completedFuture(report != Outcome.MIXED);
        MultiplexRequest decision = branches.isEmpty() ? null : MarkedTransaction.buildDecision(orderedXid, isCommit);
        CompletableFuture<Boolean> isSplit = CompletableFuture.completedFuture(false);
        // Such votes leave time for an operator's rollback, so the caller waits for the commits too.
        boolean hasSlowVotes = fleet.getNanoTime() - startNanos >= OperatorDelay.YOUNG_VOTE_NANOS;
        // A fleet that is closing waits for them as well.
        boolean defersResponse = isCommit && !hasSlowVotes && !fleet.isClosed();
        for (Branch branch : branches) {
            if (report == Outcome.ROLLED_BACK) {
                branch.recordRollbackDecision();
            }
            boolean isFinished = branch.isReadOnly() || branch.getReportedState() == BranchState.BRANCH_STATE_COMMITTED;
            if (isCommit ? !isFinished : branch.mayHoldLocks()) {
                CompletableFuture<MultiplexResponse> response = branch.getStore().getStub()
                        .deliverDecision(defersResponse ? deferResponse(decision) : decision);
                CompletableFuture<Boolean> isAcknowledged = response.thenApply(this::checkResponse);
                if (isCommit) {
                    mayRelease = mayRelease.thenCombine(isAcknowledged, Boolean::logicalAnd);
                } else if (branch.isCompleting()) {
                    rollbackDelivery = CompletableFuture.allOf(rollbackDelivery, response);
                }
                if (isCommit ? hasSlowVotes : branch.isCompleting()) {
                    isSplit = isSplit.thenCombine(
                            detectContraryDecision(branch, isCommit, response), Boolean::logicalOr);
                }
            }
        }
        isSplit.thenAccept(isMixed -> outcome.complete(isMixed ? Outcome.MIXED : report));
        return mayRelease.thenCombine(isSplit, (isFinished, isMixed) -> isFinished && !isMixed);
    }

    private static MultiplexRequest deferResponse(MultiplexRequest commit) {
        MultiplexRequest.Builder builder = commit.toBuilder();
        builder.getCommitBuilder().setDefersResponse(true);
        return builder.build();
    }

    /** A silent store must not make the outcome unknown, so the wait ends well before {@link #waitForOutcome}. */
    private CompletableFuture<Boolean> detectContraryDecision(
            Branch branch, boolean isCommit, CompletableFuture<MultiplexResponse> decisionResponse) {
        BranchState contraryState =
                isCommit ? BranchState.BRANCH_STATE_ROLLED_BACK : BranchState.BRANCH_STATE_COMMITTED;
        long timeoutMillis = branch.getReportedState() == BranchState.BRANCH_STATE_PREPARED
                ? PREPARED_ROLLBACK_TIMEOUT_MILLIS : UNANSWERED_ROLLBACK_TIMEOUT_MILLIS;
        return fleet.completeOnTimeout(
                decisionResponse.thenApply(response -> response.getError().getState() == contraryState),
                false, Math.min(timeoutMillis, fleet.getRequestTimeout().toMillis() / 2));
    }

    /** Returns whether response acknowledges a commit. After an operator's decision, the evidence must stay. */
    private boolean checkResponse(MultiplexResponse response) {
        MarkedTransaction.logContraryOutcome(orderedXid, response);
        return response.hasCommit() ? !response.getCommit().getHeuristic()
                : response.getError().getState() == BranchState.BRANCH_STATE_READ_ONLY;
    }
}
