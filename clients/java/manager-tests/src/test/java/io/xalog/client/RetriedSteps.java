package io.xalog.client;

import io.xalog.client.internal.Failures;
import jakarta.transaction.TransactionManager;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs a process's steps under {@link Retries}. */
public final class RetriedSteps {
    public interface StepRunner {
        void runStep(String step) throws Exception;
    }

    private RetriedSteps() {
    }

    /** Each attempt runs steps in one transaction. The first then rolls back with a retryable failure. */
    public static void runSteps(TransactionManager manager, String[] steps, StepRunner runner) throws Exception {
        AtomicBoolean isFirstAttempt = new AtomicBoolean(true);
        Retries.runTransaction(Duration.ofMinutes(1), () -> {
            runner.runStep("begin");
            for (String step : steps) {
                runner.runStep(step);
            }
            if (isFirstAttempt.getAndSet(false)) {
                manager.rollback();
                throw Failures.createRolledBack("a lock conflict", true);
            }
            manager.commit();
        });
    }
}
