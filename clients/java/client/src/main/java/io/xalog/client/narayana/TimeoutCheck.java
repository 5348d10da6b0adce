package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.common.Uid;
import com.arjuna.ats.arjuna.coordinator.CheckedAction;
import com.arjuna.ats.internal.arjuna.coordinator.ReaperWorkerThread;
import java.util.Hashtable;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Keeps a timeout from rolling back a transaction while a thread works in it. That would return its JDBC connection to
 * auto-commit mode, and the thread's next statement would commit alone. Narayana calls check before it ends any branch,
 * and after an exception marks the transaction as rollback-only, so that its own thread rolls it back.
 */
final class TimeoutCheck extends CheckedAction {
    /** May be null. */
    private final CheckedAction delegate;

    private TimeoutCheck(CheckedAction delegate) {
        this.delegate = delegate;
    }

    /**
     * Does nothing beside DBCP. In a rollback-only transaction it hands out a connection in auto-commit mode and leaks
     * it, whereas it refuses one after a rollback.
     */
    static void installCheck() {
        if (isDbcpPresent()) {
            return;
        }
        CheckedActions.decorateFactory(
                factory -> (uid, actionType) -> new TimeoutCheck(factory.getCheckedAction(uid, actionType)));
    }

    private static boolean isDbcpPresent() {
        return Stream.of(TimeoutCheck.class.getClassLoader(), Thread.currentThread().getContextClassLoader())
                .filter(Objects::nonNull)
                .anyMatch(loader -> Stream.of("org/apache/commons/dbcp2", "org/apache/tomcat/dbcp/dbcp2")
                        .anyMatch(prefix -> loader.getResource(prefix + "/managed/TransactionContext.class") != null));
    }

    @Override
    @SuppressWarnings("rawtypes")
    public void check(boolean isCommit, Uid uid, Hashtable threads) {
        // An application's own check may interrupt the threads, which ends the transaction sooner.
        if (delegate != null) {
            delegate.check(isCommit, uid, threads);
        }
        Hashtable<?, ?> threadsById = threads;
        if (Thread.currentThread() instanceof ReaperWorkerThread
                && threadsById.values().stream().anyMatch(thread -> ((Thread) thread).isAlive())) {
            throw new IllegalStateException("transaction " + uid + " has timed out, and rolls back when its thread"
                    + " completes it; a rollback now would let that thread's JDBC statements commit alone");
        }
    }
}
