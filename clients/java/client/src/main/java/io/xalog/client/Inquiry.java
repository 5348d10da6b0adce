package io.xalog.client;

import io.xalog.client.Answer.Evidence;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * The answers of a marked transaction's participants, and the decision table of docs/coordinator.md. Every resolver
 * must find the same verdict, so this and the Rust coordinator are tested with proto/one-sync-cases.txt.
 */
record Inquiry(List<Answer> answers) {
    enum Verdict {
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
    static CompletableFuture<Inquiry> collectAnswers(
            List<CompletableFuture<Answer>> pendingAnswers, Predicate<Inquiry> isSufficient) {
        CompletableFuture<Inquiry> result = new CompletableFuture<>();
        Answer[] answers = new Answer[pendingAnswers.size()];
        Arrays.fill(answers, Answer.MISSING);
        int[] remainingCount = {answers.length};
        for (int index = 0; index < answers.length; index++) {
            int answerIndex = index;
            pendingAnswers.get(index).whenComplete((answer, failure) -> {
                Inquiry inquiry;
                boolean isLast;
                synchronized (answers) {
                    answers[answerIndex] = failure == null ? answer : Answer.MISSING;
                    inquiry = new Inquiry(List.of(answers));
                    isLast = --remainingCount[0] == 0;
                }
                if (isLast || isSufficient.test(inquiry)) {
                    result.complete(inquiry);
                }
            });
        }
        return result;
    }

    Verdict getVerdict() {
        List<Answer> intactAnswers = answers.stream().filter(answer -> !answer.mayHaveLostRecords()).toList();
        if (containsEvidence(Evidence.COMMITTED)) {
            return Verdict.COMMIT;
        }
        // An owner releases a commit only after every acknowledgement.
        if (intactAnswers.stream().anyMatch(answer -> answer.evidence() == Evidence.ROLLED_BACK
                || answer.isListed() && containsEvidence(Evidence.RELEASED))) {
            return Verdict.ROLLBACK;
        }
        if (containsEvidence(Evidence.NO_ANSWER)) {
            return Verdict.WAIT;
        }
        if (intactAnswers.size() < answers.size() || containsEvidence(Evidence.RELEASED)) {
            return answers.stream().anyMatch(Answer::isListed) ? Verdict.OPERATOR : Verdict.FINISHED;
        }
        return Verdict.COMMIT;
    }

    boolean hasDecision() {
        Verdict verdict = getVerdict();
        return verdict == Verdict.COMMIT || verdict == Verdict.ROLLBACK;
    }

    /** Whether an operator has decided a branch against the verdict. Requires {@link #hasDecision}. */
    boolean isSplit() {
        return containsEvidence(
                getVerdict() == Verdict.COMMIT ? Evidence.HEURISTIC_ROLLBACK : Evidence.HEURISTIC_COMMIT);
    }

    boolean containsEvidence(Evidence evidence) {
        return answers.stream().anyMatch(answer -> answer.evidence() == evidence);
    }
}
