package io.xalog.client.internal.commit;

import io.xalog.client.internal.commit.ParticipantState.Evidence;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * The answers of a marked transaction's participants, and the decision table of docs/coordinator.md. Every resolver
 * must find the same resolution, so this and the Rust coordinator are tested with proto/one-sync-cases.txt.
 */
public record ParticipantStates(List<ParticipantState> answers) {
    public enum Resolution {
        COMMIT,
        ROLLBACK,
        /** A missing answer could decide the transaction. */
        WAIT,
        /** The evidence is lost, and only an operator can decide the listed branches. */
        OPERATOR,
        /** The evidence is lost, but no branch needs a decision. */
        FINISHED,
    }

    /** Completes as soon as the answers are sufficient, or when all have arrived. */
    static CompletableFuture<ParticipantStates> collectAnswers(
            List<CompletableFuture<ParticipantState>> pendingAnswers, Predicate<ParticipantStates> isSufficient) {
        CompletableFuture<ParticipantStates> result = new CompletableFuture<>();
        ParticipantState[] answers = new ParticipantState[pendingAnswers.size()];
        Arrays.fill(answers, ParticipantState.MISSING);
        int[] remainingCount = {answers.length};
        for (int index = 0; index < answers.length; index++) {
            int answerIndex = index;
            pendingAnswers.get(index).whenComplete((answer, failure) -> {
                ParticipantStates states;
                boolean isLast;
                synchronized (answers) {
                    answers[answerIndex] = failure == null ? answer : ParticipantState.MISSING;
                    states = new ParticipantStates(List.of(answers));
                    isLast = --remainingCount[0] == 0;
                }
                if (isLast || isSufficient.test(states)) {
                    result.complete(states);
                }
            });
        }
        return result;
    }

    public Resolution getResolution() {
        List<ParticipantState> intactAnswers = answers.stream().filter(answer -> !answer.mayHaveLostRecords()).toList();
        if (containsEvidence(Evidence.COMMITTED)) {
            return Resolution.COMMIT;
        }
        // An owner releases a commit only after every acknowledgement.
        if (intactAnswers.stream().anyMatch(answer -> answer.evidence() == Evidence.ROLLED_BACK
                || answer.isListed() && containsEvidence(Evidence.RELEASED))) {
            return Resolution.ROLLBACK;
        }
        if (containsEvidence(Evidence.NO_ANSWER)) {
            return Resolution.WAIT;
        }
        if (intactAnswers.size() < answers.size() || containsEvidence(Evidence.RELEASED)) {
            return answers.stream().anyMatch(ParticipantState::isListed) ? Resolution.OPERATOR : Resolution.FINISHED;
        }
        return Resolution.COMMIT;
    }

    boolean hasDecision() {
        Resolution resolution = getResolution();
        return resolution == Resolution.COMMIT || resolution == Resolution.ROLLBACK;
    }

    /** Whether an operator has decided a branch against the resolution. Requires {@link #hasDecision}. */
    boolean isSplit() {
        return containsEvidence(
                getResolution() == Resolution.COMMIT ? Evidence.HEURISTIC_ROLLBACK : Evidence.HEURISTIC_COMMIT);
    }

    boolean containsEvidence(Evidence evidence) {
        return answers.stream().anyMatch(answer -> answer.evidence() == evidence);
    }
}
