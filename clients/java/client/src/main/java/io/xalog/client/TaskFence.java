package io.xalog.client;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Refuses the new transactions of one attempt's tasks once a retry has replaced that attempt, because the retry submits
 * its own tasks. A retry cannot wait for a task instead: that may be rejected, or queued behind the retrying thread.
 */
final class TaskFence {
    private static final long CLOSED = -1;
    /** The fences of this thread's task. Not inherited, because a pool's new thread also runs unrelated tasks. */
    private static final ThreadLocal<List<TaskFence>> CURRENT = ThreadLocal.withInitial(List::of);

    /** The number of transactions that the tasks have begun, or CLOSED. */
    private final AtomicLong transactionCount = new AtomicLong();

    /** Subjects task to fence, which may be null, and to the fences of the calling thread's task. */
    static Runnable wrapTask(Runnable task, TaskFence fence) {
        List<TaskFence> fences = Stream.concat(CURRENT.get().stream(), Stream.ofNullable(fence)).toList();
        return fences.isEmpty() ? task : () -> {
            List<TaskFence> outerFences = CURRENT.get();
            CURRENT.set(fences);
            try {
                task.run();
            } finally {
                CURRENT.set(outerFences);
            }
        };
    }

    /** Must follow the report of a new transaction to {@link TransactionAttempt}, and precede its first operation. */
    static void admitTransaction() {
        for (TaskFence fence : CURRENT.get()) {
            if (fence.transactionCount.updateAndGet(count -> count == CLOSED ? CLOSED : count + 1) == CLOSED) {
                throw new IllegalStateException("this task cannot begin a transaction, because the attempt that"
                        + " submitted it has rolled back and been retried; submit the task after the commit");
            }
        }
    }

    long getTransactionCount() {
        return transactionCount.get();
    }

    /** Returns false if a task has begun a transaction since {@link #getTransactionCount} returned expectedCount. */
    boolean tryClose(long expectedCount) {
        return transactionCount.compareAndSet(expectedCount, CLOSED);
    }
}
