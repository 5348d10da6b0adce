package io.xalog.client.internal.commit;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** A simulated clock, which runs its tasks on the calling thread, and the simulation's random choices. */
final class SeededTimer {
    private record Task(long dueNanos, long sequence, Runnable action) {
    }

    private final Queue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
    private final Random random;
    private double faultProbability;
    private long nowNanos;
    private long taskCount;

    SeededTimer(long seed) {
        random = new Random(seed);
        faultProbability = random.nextDouble(0.01, 0.15);
    }

    long getNanoTime() {
        return nowNanos;
    }

    /** Changes with any difference between two schedules. */
    long getTaskCount() {
        return taskCount;
    }

    void scheduleTask(long delayMillis, Runnable action) {
        tasks.add(new Task(nowNanos + TimeUnit.MILLISECONDS.toNanos(delayMillis), taskCount++, action));
    }

    /** At random intervals of up to maxIntervalMillis. */
    void repeatTask(int maxIntervalMillis, Runnable action) {
        scheduleTask(1 + drawNumber(maxIntervalMillis), () -> {
            action.run();
            repeatTask(maxIntervalMillis, action);
        });
    }

    void runUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            Task task = tasks.remove();
            nowNanos = task.dueNanos();
            task.action().run();
        }
    }

    void runFor(long durationMillis) {
        long endNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(durationMillis);
        runUntil(() -> nowNanos >= endNanos);
    }

    int drawNumber(int bound) {
        return random.nextInt(bound);
    }

    boolean drawFault() {
        return random.nextDouble() < faultProbability;
    }

    void endFaults() {
        faultProbability = 0;
    }
}
