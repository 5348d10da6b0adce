package io.xalog.spring;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
            assertThrows(UnexpectedRollbackException.class, () -> bookSlotWithOneFailure(new Request(other, null),
                    attemptCount, () -> assertDoesNotThrow(() -> tasks.commitTask(() -> { }).get())));
            assertEquals(1, attemptCount.get());
        }
        assertOutcome(0);
    }

    /** The executor's only thread is blocked until the booking has ended. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bookingIsRetriedWhileItsTaskIsQueued(boolean commits) throws Exception {
        try (var other = startContext(SETTINGS, Tasks.class, Decorator.class)) {
            Tasks tasks = other.getBean(Tasks.class);
            CompletableFuture<Void> bookingEnd = new CompletableFuture<>();
            tasks.runTask(bookingEnd::join);
            AtomicInteger attemptCount = new AtomicInteger();
            AtomicInteger runCount = new AtomicInteger();
            Runnable task = runCount::incrementAndGet;
            List<Future<Void>> results = new ArrayList<>();
            try {
                bookSlotWithOneFailure(new Request(other, null), attemptCount,
                        () -> results.add(commits ? tasks.commitTask(task) : tasks.runTask(task)));
            } finally {
                bookingEnd.complete(null);
            }
            results.get(results.size() - 1).get();
            assertEquals(commits ? 1 : attemptCount.get(), runCount.get());
            if (commits) {
                String message = assertThrows(ExecutionException.class, results.get(0)::get).getMessage();
                assertTrue(message.contains("has rolled back and been retried"), message);
            }
            assertEquals(1 + attemptCount.get(), other.getBean(Decorator.class).taskCount.get());
        }
        assertOutcome(1);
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
