package io.xalog.spring;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.context.annotation.Bean;
import org.springframework.core.task.TaskDecorator;
import org.springframework.scheduling.annotation.Async;
import org.springframework.scheduling.annotation.EnableAsync;
import org.springframework.transaction.UnexpectedRollbackException;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** A retry does not repeat what a task on one of Spring's executors has committed. */
class AsyncRetryTest extends DatabaseFixture {
    @EnableAsync
    static class Tasks {
        @Async
        public Future<Void> runTask(Runnable task) {
            task.run();
            return CompletableFuture.completedFuture(null);
        }

        @Async
        @Transactional
        public Future<Void> commitTask(Runnable task) {
            task.run();
            return CompletableFuture.completedFuture(null);
        }
    }

    static class Decorator {
        final AtomicInteger taskCount = new AtomicInteger();

        @Bean
        TaskDecorator createDecorator() {
            return task -> {
                taskCount.incrementAndGet();
                return task;
            };
        }
    }

    /** With isQueued, the task begins only after the attempt's transaction has ended. */
    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void bookingIsRetriedOnlyIfItsTaskCommitsNothing(boolean commits, boolean isQueued) throws Throwable {
        Map<String, String> settings = Map.of("spring.task.execution.pool.core-size", "1", "xalog.retry-timeout", "5m");
        try (var other = startContext(settings, Tasks.class, Decorator.class)) {
            Tasks tasks = other.getBean(Tasks.class);
            CountDownLatch completion = new CountDownLatch(isQueued ? 1 : 0);
            tasks.runTask(() -> assertDoesNotThrow(() -> completion.await()));
            AtomicInteger attemptCount = new AtomicInteger();
            Executable booking = () -> bookSlotWithOneFailure(new Request(other, null), attemptCount, () -> {
                Future<Void> result = commits ? tasks.commitTask(() -> { }) : tasks.runTask(() -> { });
                TransactionSynchronizationManager.registerSynchronization(new TransactionSynchronization() {
                    @Override
                    public void afterCompletion(int status) {
                        completion.countDown();
                    }
                });
                if (!isQueued) {
                    assertDoesNotThrow(() -> result.get());
                }
            });
            if (commits) {
                assertThrows(UnexpectedRollbackException.class, booking);
            } else {
                booking.execute();
            }
            assertEquals(commits, attemptCount.get() == 1);
            assertEquals(1 + attemptCount.get(), other.getBean(Decorator.class).taskCount.get());
        }
        assertOutcome(commits ? 0 : 1);
    }
}
