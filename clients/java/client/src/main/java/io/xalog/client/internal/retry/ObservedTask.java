package io.xalog.client.internal.retry;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** A task that each of its observers counts as pending, from its submission until it ends or is rejected. */
public final class ObservedTask implements Runnable {
    private final Runnable task;
    private final List<TransactionAttempt> observers;
    private final AtomicBoolean isPending = new AtomicBoolean();

    ObservedTask(Runnable task, List<TransactionAttempt> observers) {
        this.task = task;
        this.observers = observers;
        setPending(true);
    }

    @Override
    public void run() {
        // A rejection handler may have submitted the task to another executor.
        setPending(true);
        observers.forEach(observer -> observer.addRunningTasks(1));
        try {
            TransactionAttempt.runTask(task, observers);
        } finally {
            setPending(false);
            observers.forEach(observer -> observer.addRunningTasks(-1));
        }
    }

    public void setPending(boolean newValue) {
        if (isPending.getAndSet(newValue) != newValue) {
            observers.forEach(observer -> observer.addPendingTasks(newValue ? 1 : -1));
        }
    }
}
