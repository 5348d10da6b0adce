package io.xalog.client.internal.commit;

import io.xalog.v1.BranchState;
import io.xalog.v1.Error;
import io.xalog.v1.GetBranchResponse;
import io.xalog.v1.MultiplexResponse;

/**
 * What one participant of a marked transaction shows.
 *
 * @param isListed the branch is in doubt or heuristically decided, so it has not acknowledged a decision
 * @param mayHaveLostRecords the store may once have had a later state of the branch
 */
public record ParticipantState(Evidence evidence, boolean isListed, boolean mayHaveLostRecords) {
    static final ParticipantState MISSING = new ParticipantState(Evidence.NO_ANSWER, false, false);

    enum Evidence {
        NO_ANSWER,
        COMMITTED,
        ROLLED_BACK,
        /** The store has no record of the branch, or it is active. */
        NOT_VOTED,
        RELEASED,
        /** An operator's decision counts as a yes vote. */
        HEURISTIC_COMMIT,
        HEURISTIC_ROLLBACK,
        /** Prepared, read-only or expired. */
        INCONCLUSIVE,
    }

    /** For the response to GetBranch. */
    static ParticipantState parseProbe(MultiplexResponse response) {
        if (!response.hasGetBranch()) {
            return parseDiscardedOutcome(response.getError());
        }
        GetBranchResponse branch = response.getGetBranch();
        return new ParticipantState(convertState(branch.getState(), branch.getWasHeuristic() || branch.hasHeuristic()),
                branch.hasInDoubt() || branch.hasHeuristic(), branch.getMayHaveLostRecords());
    }

    /** For the response to a conditional rollback. A vote in it is final: the owner can no longer withdraw it. */
    static ParticipantState parseRollback(MultiplexResponse response) {
        Error error = response.getError();
        BranchState state = response.hasRollback() ? response.getRollback().getState() : error.getState();
        Evidence evidence = convertState(state, response.getRollback().getHeuristic() || error.getHeuristic());
        // A branch that the request has not rolled back can still vote.
        return evidence == Evidence.NOT_VOTED ? parseDiscardedOutcome(error)
                : new ParticipantState(evidence, state == BranchState.BRANCH_STATE_PREPARED, false);
    }

    private static ParticipantState parseDiscardedOutcome(Error error) {
        return switch (error.getCode()) {
            case ERROR_CODE_OUTCOME_RELEASED -> new ParticipantState(Evidence.RELEASED, false, false);
            case ERROR_CODE_OUTCOME_EXPIRED -> new ParticipantState(Evidence.INCONCLUSIVE, false, true);
            default -> MISSING;
        };
    }

    private static Evidence convertState(BranchState state, boolean isHeuristic) {
        return switch (state) {
            case BRANCH_STATE_COMMITTED -> isHeuristic ? Evidence.HEURISTIC_COMMIT : Evidence.COMMITTED;
            case BRANCH_STATE_ROLLED_BACK -> isHeuristic ? Evidence.HEURISTIC_ROLLBACK : Evidence.ROLLED_BACK;
            case BRANCH_STATE_PREPARED, BRANCH_STATE_READ_ONLY -> Evidence.INCONCLUSIVE;
            case BRANCH_STATE_UNSPECIFIED, BRANCH_STATE_ACTIVE, BRANCH_STATE_RENAMED -> Evidence.NOT_VOTED;
            case UNRECOGNIZED -> Evidence.NO_ANSWER;
        };
    }

    boolean isPrepared() {
        return isListed && evidence == Evidence.INCONCLUSIVE;
    }

    boolean isHeuristic() {
        return evidence == Evidence.HEURISTIC_COMMIT || evidence == Evidence.HEURISTIC_ROLLBACK;
    }

    boolean mayHaveVoted() {
        return evidence != Evidence.NO_ANSWER && (evidence != Evidence.NOT_VOTED || mayHaveLostRecords);
    }

    ParticipantState copyWithListing(boolean isNowListed) {
        return new ParticipantState(evidence, isNowListed, mayHaveLostRecords);
    }
}
