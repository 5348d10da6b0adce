package io.xalog.benchmark;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Gives each task a thread. A parallel stream would share the common pool among the tasks of all stores. */
final class ParallelTasks {
    interface IndexTask {
        void run(int index) throws Exception;
    }

    private ParallelTasks() {
    }

    static void runTasks(int taskCount, IndexTask task) throws Exception {
        List<Callable<Void>> calls = IntStream.range(0, taskCount).<Callable<Void>>mapToObj(index -> () -> {
            task.run(index);
            return null;
        }).toList();
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            for (Future<Void> result : executor.invokeAll(calls)) {
                result.get();
            }
        } finally {
            executor.shutdown();
        }
    }
}
