package io.xalog.spring;

import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.opentest4j.AssertionFailedError;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.context.annotation.Bean;
import org.springframework.core.task.TaskDecorator;
import org.springframework.core.task.TaskRejectedException;
import org.springframework.scheduling.annotation.Async;
import org.springframework.scheduling.annotation.AsyncConfigurer;
import org.springframework.scheduling.annotation.EnableAsync;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;
import org.springframework.scheduling.config.TaskExecutorFactoryBean;
import org.springframework.transaction.UnexpectedRollbackException;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** A retry does not repeat what a task on one of Spring's executors has committed. */
class AsyncRetryTest extends DatabaseFixture {
    private static final Map<String, String> SETTINGS =
            Map.of("spring.task.execution.pool.core-size", "1", "xalog.retry-timeout", "1m");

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

    static class LateDecorator {
        @Autowired
        void installDecorator(ThreadPoolTaskExecutor executor) {
            executor.setTaskDecorator(task -> task);
        }
    }

    static class ExecutorFactory {
        @Bean("taskExecutor")
        TaskExecutorFactoryBean createFactory() {
            TaskExecutorFactoryBean factory = new TaskExecutorFactoryBean();
            factory.setPoolSize("1");
            return factory;
        }
    }

    static class Configurer implements AsyncConfigurer {
        @Override
        public Executor getAsyncExecutor() {
            ThreadPoolTaskExecutor executor = new ThreadPoolTaskExecutor();
            executor.setDaemon(true);
            executor.initialize();
            return executor;
        }
    }

    @ParameterizedTest
    @ValueSource(classes = {Decorator.class, LateDecorator.class, ExecutorFactory.class, Configurer.class})
    void bookingIsNotRetriedAfterItsTaskHasCommitted(Class<?> configuration) throws Exception {
        try (var other = startContext(SETTINGS, Tasks.class, configuration)) {
            Tasks tasks = other.getBean(Tasks.class);
            // A thread that the attempt creates would be observed without the decorator.
            tasks.runTask(() -> { }).get();
            AtomicInteger attemptCount = new AtomicInteger();
            assertRetryIsOmitted("was not retried", new Request(other, null), attemptCount,
                    () -> assertDoesNotThrow(() -> tasks.commitTask(() -> { }).get()));
            assertEquals(1, attemptCount.get());
        }
        assertOutcome(0);
    }

    private void assertRetryIsOmitted(String reason, Request request, AtomicInteger attemptCount, Runnable action) {
        var failure = assertThrows(UnexpectedRollbackException.class,
                () -> bookSlotWithOneFailure(request, attemptCount, action));
        String suppressed = Arrays.toString(failure.getSuppressed());
        assertTrue(suppressed.contains(reason), suppressed);
    }

    /** The executor's only thread is blocked until the booking has ended. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void queuedTaskCommitsOnceAndPreventsTheRetry(boolean submitsAfterRollback) throws Exception {
        try (var other = startContext(SETTINGS, Tasks.class, Decorator.class)) {
            Tasks tasks = other.getBean(Tasks.class);
            CompletableFuture<Void> bookingEnd = new CompletableFuture<>();
            tasks.runTask(bookingEnd::join);
            AtomicInteger runCount = new AtomicInteger();
            List<Future<Void>> results = new ArrayList<>();
            Runnable submitTask = () -> results.add(tasks.commitTask(runCount::incrementAndGet));
            Runnable registerListener = () -> TransactionSynchronizationManager.registerSynchronization(
                    new TransactionSynchronization() {
                        @Override
                        public void afterCompletion(int status) {
                            submitTask.run();
                        }
                    });
            try {
                assertRetryIsOmitted("1 of its tasks are queued or running", new Request(other, null),
                        new AtomicInteger(), submitsAfterRollback ? registerListener : submitTask);
            } finally {
                bookingEnd.complete(null);
            }
            assertEquals(1, results.size());
            results.get(0).get();
            assertEquals(1, runCount.get());
            assertEquals(2, other.getBean(Decorator.class).taskCount.get());
        }
        assertOutcome(0);
    }

    /** The task simulates a shared loop, which submits another request's task after the booking has failed. */
    @Test
    void runningTaskCanSubmitATransactionAfterItsAttemptHasFailed() throws Exception {
        try (var other = startContext(SETTINGS, Tasks.class)) {
            Tasks tasks = other.getBean(Tasks.class);
            CompletableFuture<Void> taskStart = new CompletableFuture<>();
            CompletableFuture<Void> bookingEnd = new CompletableFuture<>();
            CompletableFuture<Future<Void>> result = new CompletableFuture<>();
            try {
                assertRetryIsOmitted("queued or running", new Request(other, null), new AtomicInteger(), () -> {
                    tasks.runTask(() -> {
                        taskStart.complete(null);
                        bookingEnd.join();
                        result.complete(tasks.commitTask(() -> { }));
                    });
                    taskStart.join();
                });
            } finally {
                bookingEnd.complete(null);
            }
            assertDoesNotThrow(() -> result.get().get());
        }
        assertOutcome(0);
    }

    @Test
    void bookingIsRetriedAfterItsTaskHasEndedWithoutATransaction() throws Exception {
        try (var other = startContext(SETTINGS, Tasks.class)) {
            ThreadPoolExecutor pool = other.getBean(ThreadPoolTaskExecutor.class).getThreadPoolExecutor();
            bookSlotWithOneFailure(new Request(other, null), new AtomicInteger(), () -> {
                long completedCount = pool.getCompletedTaskCount();
                other.getBean(Tasks.class).runTask(() -> { });
                // A task's future completes before its decorator returns.
                while (pool.getCompletedTaskCount() == completedCount) {
                    Thread.yield();
                }
            });
        }
        assertOutcome(1);
    }

    /** The task ends only once the retry waits for it. */
    @Test
    void bookingIsRetriedAfterItHasWaitedForARunningTask() throws Exception {
        try (var other = startContext(Map.of("xalog.retry-timeout", "10m"), Tasks.class)) {
            Thread bookingThread = Thread.currentThread();
            AtomicInteger attemptCount = new AtomicInteger();
            bookSlotWithOneFailure(new Request(other, null), attemptCount, () -> {
                if (attemptCount.get() == 0) {
                    CompletableFuture<Void> taskStart = new CompletableFuture<>();
                    other.getBean(Tasks.class).runTask(() -> assertDoesNotThrow(() -> {
                        taskStart.complete(null);
                        waitUntil("the retry waits", () -> Arrays.stream(bookingThread.getStackTrace())
                                .anyMatch(frame -> frame.getMethodName().equals("waitForRunningTasks")));
                    }));
                    taskStart.join();
                }
            });
        }
        assertOutcome(1);
    }

    @Test
    void knownBugBookingIsRetriedWhileATaskWithoutATransactionIsQueued() throws Exception {
        try (var other = startContext(SETTINGS, Tasks.class)) {
            Tasks tasks = other.getBean(Tasks.class);
            CompletableFuture<Void> bookingEnd = new CompletableFuture<>();
            tasks.runTask(bookingEnd::join);
            try {
                assertThrows(AssertionFailedError.class, () -> assertDoesNotThrow(() ->
                        bookSlotWithOneFailure(new Request(other, null), new AtomicInteger(),
                                () -> tasks.runTask(() -> { }))),
                        "journal/bugs/pending-task-prevents-retry.md appears to be fixed");
            } finally {
                bookingEnd.complete(null);
            }
        }
    }

    @Test
    void bookingIsRetriedAfterItsTaskWasRejected() throws Exception {
        try (var other = startContext(SETTINGS, Tasks.class)) {
            other.getBean(ThreadPoolTaskExecutor.class).shutdown();
            bookSlotWithOneFailure(new Request(other, null), new AtomicInteger(), () -> assertThrows(
                    TaskRejectedException.class, () -> other.getBean(Tasks.class).runTask(() -> { })));
        }
        assertOutcome(1);
    }
}
