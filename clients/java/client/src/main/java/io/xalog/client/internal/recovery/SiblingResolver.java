package io.xalog.client.internal.recovery;

import io.xalog.client.PermissionDeniedException;
import io.xalog.client.XalogException;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.Failures;
import io.xalog.client.internal.Store;
import io.xalog.client.internal.commit.OutcomeResolver.CommitTime;
import io.xalog.client.internal.transport.StoreStub;
import io.xalog.client.internal.xa.BranchContext;
import io.xalog.client.internal.xa.ManagerAdapter;
import io.xalog.v1.BranchState;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.ExpectedVote;
import io.xalog.v1.GetBranchResponse;
import io.xalog.v1.MultiplexRequest;
import io.xalog.v1.RollbackCondition;
import io.xalog.v1.RollbackResponse;
import java.lang.System.Logger.Level;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;

/**
 * Decides one node's two-phase branches by their siblings' states, where copies of a decision log may disagree.
 * model/jta_commits.pml checks the protocol, and proto/two-phase-cases.txt has the cases.
 *
 * <p>A branch is committed if a sibling has committed. It is rolled back only once no sibling can be the first to
 * commit: each is fenced or rolled back, and a manager's commit has unless_fenced. It waits for a sibling that does not
 * answer, and is left to an operator if a sibling's commit may have expired, or if an operator has committed a sibling.
 */
public final class SiblingResolver {
    private static final System.Logger LOGGER = System.getLogger(SiblingResolver.class.getName());

    enum Decision { COMMIT, ROLL_BACK, WAIT }

    /** What one sibling shows of the manager's decision. */
    enum Answer {
        COMMITTED(null),
        ROLLED_BACK(null),
        NO_DECISION(null),
        UNANSWERED(null),
        REFUSED("that store has answered with PERMISSION_DENIED"),
        POSSIBLY_EXPIRED("its outcome may have expired"),
        HEURISTICALLY_COMMITTED("an operator has committed it");

        /** Why only an operator can decide the branch, or null. */
        private final String doubt;

        Answer(String doubt) {
            this.doubt = doubt;
        }
    }

    /**
     * branch was requested after lookupTime. doubt says why only a sibling's decision can decide the branch, or is
     * null.
     */
    private record Vote(
            XalogXid xid, GetBranchResponse branch, CommitTime lookupTime, BranchContext context, String doubt) {
    }

    private final StoreStub stub;
    private final Set<String> reportedStoreIds = ConcurrentHashMap.newKeySet();
    private final Set<XalogXid> reportedXids = ConcurrentHashMap.newKeySet();

    public SiblingResolver(StoreStub stub) {
        this.stub = stub;
    }

    /** Asks no store in unreachableStoreIds, and adds those that do not answer. */
    public void resolveOrphan(XalogXid xid, boolean hasSeenTransaction, Set<String> unreachableStoreIds) {
        try {
            Vote vote = findVote(xid, hasSeenTransaction);
            if (vote == null) {
                return;
            }
            Decision decision = findDecision(vote, unreachableStoreIds);
            if (vote.branch().hasInDoubt()) {
                sendDecision(xid, decision);
            } else if (decision == Decision.ROLL_BACK) {
                // The manager never sees an orphan, so it cannot acknowledge the operator's equal decision.
                stub.forget(xid);
            }
        } catch (PermissionDeniedException refusal) {
            // The other orphans must not wait. The manager's next scan repeats the attempt.
            reportDoubt(xid, refusal.getMessage());
        }
    }

    /** For a branch whose fence has refused its manager's commit. The branch may stay in doubt. */
    public void resolveFencedBranch(XalogXid xid) {
        Vote vote = findVote(xid, true);
        if (vote == null || !vote.branch().hasInDoubt()) {
            return;
        }
        if (vote.context().siblings().isEmpty()) {
            // No other writer's rollback relies on this fence.
            stub.commitUnconditionally(xid);
            return;
        }
        LOGGER.log(Level.WARNING, "XID " + xid + " follows its siblings instead of its logged commit, because a JVM"
                + " with an older copy of the decision log has presumed its abort; check the transaction's branches in"
                + " resources other than xalog");
        sendDecision(xid, findDecision(vote, new HashSet<>()));
    }

    /** Returns null unless the branch is in doubt, or an operator's rollback of it is not forgotten. */
    private Vote findVote(XalogXid xid, boolean hasSeenTransaction) {
        CommitTime lookupTime = CommitTime.now();
        GetBranchResponse branch = stub.getBranch(xid);
        if (!branch.hasInDoubt() && branch.getHeuristic().getState() != BranchState.BRANCH_STATE_ROLLED_BACK) {
            return null;
        }
        BranchContext context = BranchContext.parseContext(xid, branch.hasInDoubt()
                ? branch.getInDoubt().getCoordinatorContext() : branch.getHeuristic().getCoordinatorContext());
        String doubt = null;
        if (branch.getMayHaveLostRecords()) {
            doubt = "its store has accepted a loss of data, which may include its commit";
        } else if (!hasSeenTransaction) {
            doubt = "the decision log has not seen its transaction begin";
        } else if (context.isTruncated()) {
            doubt = "its vote names only " + context.siblings().size() + " of its siblings";
        }
        return new Vote(xid, branch, lookupTime, context, doubt);
    }

    /** A fence can defeat another copy's logged commit, so none is set while the branch would wait anyway. */
    private Decision findDecision(Vote vote, Set<String> unreachableStoreIds) {
        Decision decision = askSiblings(vote, false, unreachableStoreIds);
        return decision == Decision.ROLL_BACK ? askSiblings(vote, true, unreachableStoreIds) : decision;
    }

    private Decision askSiblings(Vote vote, boolean setsFences, Set<String> unreachableStoreIds) {
        Set<Answer> answers = EnumSet.noneOf(Answer.class);
        for (BranchContext.Sibling sibling : vote.context().siblings()) {
            Answer answer = unreachableStoreIds.contains(sibling.storeId()) ? Answer.UNANSWERED
                    : tryAskSibling(vote, sibling, setsFences);
            if (answer == Answer.COMMITTED) {
                return Decision.COMMIT;
            }
            if (answer == Answer.UNANSWERED) {
                unreachableStoreIds.add(sibling.storeId());
            } else if (answer.doubt != null) {
                reportDoubt(vote.xid(),
                        "its sibling " + sibling.xid() + " is in store " + sibling.storeId() + ", and " + answer.doubt);
            }
            answers.add(answer);
        }
        Decision decision = combineAnswers(answers);
        if (decision == Decision.ROLL_BACK && vote.doubt() != null && !answers.contains(Answer.ROLLED_BACK)) {
            reportDoubt(vote.xid(), vote.doubt());
            return Decision.WAIT;
        }
        return decision;
    }

    static Decision combineAnswers(Set<Answer> answers) {
        if (answers.contains(Answer.COMMITTED)) {
            return Decision.COMMIT;
        }
        boolean excludesCommit = EnumSet.of(Answer.ROLLED_BACK, Answer.NO_DECISION).containsAll(answers);
        return excludesCommit ? Decision.ROLL_BACK : Decision.WAIT;
    }

    /** Returns UNANSWERED also if the sibling's store is still running a request of the sibling. */
    private Answer tryAskSibling(Vote vote, BranchContext.Sibling sibling, boolean setsFence) {
        String reason = "no single registered client reaches it";
        try {
            Store store = RegisteredStores.findStore(sibling.storeId());
            if (store != null) {
                StoreStub siblingStub = RegisteredStores.choosePermittedStore(store, sibling.xid()).getStub();
                return askSibling(vote, sibling, siblingStub, setsFence);
            }
        } catch (PermissionDeniedException refusal) {
            return Answer.REFUSED;
        } catch (XalogException exception) {
            reason = exception.getMessage();
        }
        if (reportedStoreIds.add(sibling.storeId())) {
            LOGGER.log(Level.WARNING, "undecided branches stay in doubt until store " + sibling.storeId()
                    + " reports the state of their siblings, such as XID " + sibling.xid() + ": " + reason);
        }
        return Answer.UNANSWERED;
    }

    private Answer askSibling(Vote vote, BranchContext.Sibling sibling, StoreStub siblingStub, boolean setsFence) {
        GetBranchResponse branch = siblingStub.getBranch(sibling.xid());
        // A node of release 0.3 reports its retention only for the rollback of an unknown XID.
        boolean mayHideRetention = branch.getState() == BranchState.BRANCH_STATE_UNSPECIFIED
                && !branch.hasRetainedAgeMs() && vote.doubt() == null;
        if (setsFence || mayHideRetention) {
            RollbackResponse response = preventFirstCommit(siblingStub, sibling.xid());
            branch = siblingStub.getBranch(sibling.xid());
            if (response.hasRetainedAgeMs() && !branch.hasRetainedAgeMs()) {
                branch = branch.toBuilder().setRetainedAgeMs(response.getRetainedAgeMs()).build();
            }
        }
        // If both clocks of the vote's machine have stopped, only another machine's clock has that time.
        long wallAgeMillis = Math.max(0, branch.getTimeUnixMs() - vote.branch().getInDoubt().getPrepareTimeUnixMs());
        Answer answer = weighSibling(branch,
                ageMillis -> Long.compareUnsigned(wallAgeMillis, ageMillis) >= 0 || mayHaveReachedAge(vote, ageMillis));
        if (answer == Answer.COMMITTED && !vote.branch().getInDoubt().getOwner().isEmpty()) {
            checkCommitOwner(vote, sibling, siblingStub);
        }
        return answer;
    }

    /**
     * A client with decide_all is shown the commit of any application. A repeated commit has no effect, and throws
     * PermissionDeniedException unless the commit is by this client's application or by the vote's.
     */
    private static void checkCommitOwner(Vote vote, BranchContext.Sibling sibling, StoreStub siblingStub) {
        try {
            repeatCommit(siblingStub, sibling.xid(), ExpectedVote.newBuilder().setIsOwn(true));
        } catch (PermissionDeniedException refusal) {
            repeatCommit(siblingStub, sibling.xid(),
                    ExpectedVote.newBuilder().setOwner(vote.branch().getInDoubt().getOwner()));
        }
    }

    private static void repeatCommit(StoreStub siblingStub, XalogXid xid, ExpectedVote.Builder expectedVote) {
        MultiplexRequest.Builder request = StoreStub.buildCommit(xid);
        request.getCommitBuilder().setExpectedVote(expectedVote);
        siblingStub.startCall(request).getResponse();
    }

    /** A commit of the sibling would be younger than the vote, whose age mayVoteHaveReachedAge tests. */
    static Answer weighSibling(GetBranchResponse branch, LongPredicate mayVoteHaveReachedAge) {
        boolean isHeuristic = branch.hasHeuristic() || branch.getWasHeuristic();
        if (branch.getState() == BranchState.BRANCH_STATE_COMMITTED) {
            return isHeuristic ? Answer.HEURISTICALLY_COMMITTED : Answer.COMMITTED;
        }
        // Any other state may be that of a late duplicate, which has started the XID again.
        if (branch.hasRetainedAgeMs() && mayVoteHaveReachedAge.test(branch.getRetainedAgeMs())) {
            return Answer.POSSIBLY_EXPIRED;
        }
        boolean isRolledBack = branch.getState() == BranchState.BRANCH_STATE_ROLLED_BACK && !isHeuristic
                && !branch.getMayHaveLostRecords();
        return isRolledBack ? Answer.ROLLED_BACK : Answer.NO_DECISION;
    }

    /** ageMillis is unsigned. No single clock can make the vote look younger than it is. */
    private boolean mayHaveReachedAge(Vote vote, long ageMillis) {
        // The node reports the age of a vote only while it is in doubt.
        if (!vote.branch().hasInDoubt()) {
            return true;
        }
        if (vote.branch().hasAgeMs()) {
            return Long.compareUnsigned(vote.branch().getAgeMs() + vote.lookupTime().getAgeMillis(), ageMillis) >= 0;
        }
        // No monotonic clock spans a restart, so the node's wall clock and the JVM's must both show a young vote.
        OptionalLong voteTime = vote.context().unixMillis();
        ManagerAdapter adapter = ManagerAdapter.findAdapter(vote.xid());
        if (voteTime.isEmpty() && adapter != null) {
            // The context of release 0.3 has no time. An earlier time only overstates the age.
            voteTime = adapter.findEarliestStartMillis(vote.xid());
        }
        return voteTime.isEmpty()
                || Long.compareUnsigned(Math.abs(System.currentTimeMillis() - voteTime.getAsLong()), ageMillis) >= 0
                || stub.mayHaveReachedAge(vote.xid(), vote.branch().getInDoubt().getCoordinatorContext(), ageMillis);
    }

    /** Returns once the branch is durably fenced or decided. The response is empty unless it is rolled back. */
    private static RollbackResponse preventFirstCommit(StoreStub siblingStub, XalogXid xid) {
        MultiplexRequest.Builder request = StoreStub.buildRollback(xid);
        request.getRollbackBuilder().setCondition(RollbackCondition.ROLLBACK_CONDITION_UNLESS_VOTED);
        try {
            return siblingStub.startCall(request).getResponse().getRollback();
        } catch (XalogException refusal) {
            if (refusal.getCode() == ErrorCode.ERROR_CODE_ALREADY_DECIDED || Failures.hasLeftBranchPrepared(refusal)) {
                return RollbackResponse.getDefaultInstance();
            }
            throw refusal;
        }
    }

    void reportDoubt(XalogXid xid, String reason) {
        if (reportedXids.add(xid)) {
            LOGGER.log(Level.WARNING, "XID " + xid + " may stay in doubt for an operator: " + reason);
        }
    }

    private void sendDecision(XalogXid xid, Decision decision) {
        try {
            if (decision == Decision.COMMIT) {
                LOGGER.log(Level.WARNING, "committing XID " + xid + " like its sibling, although a decision log has"
                        + " no record of it; check the transaction's branches in resources other than xalog");
                stub.commitUnconditionally(xid);
            } else if (decision == Decision.ROLL_BACK) {
                stub.startRollback(xid).response().get();
            }
        } catch (XalogException exception) {
            // The node leaves a vote from before an accepted loss to an operator. The other orphans must not wait.
            if (decision == Decision.ROLL_BACK && Failures.hasLeftBranchPrepared(exception)) {
                reportDoubt(xid, exception.getMessage());
                return;
            }
            // An operator has decided it, or the manager has committed it and removed its record since the listing.
            if (exception.getCode() != ErrorCode.ERROR_CODE_ALREADY_DECIDED) {
                throw exception;
            }
        }
    }
}
