package io.xalog.client.atomikos;

import com.atomikos.finitestates.FSMEnterEvent;
import com.atomikos.finitestates.FSMEnterListener;
import com.atomikos.icatch.imp.CoordinatorImp;
import com.atomikos.recovery.TxState;
import io.xalog.client.jdbc.PostgresBranches;
import io.xalog.client.jdbc.SupportedResources;
import java.lang.System.Logger.Level;
import java.sql.SQLException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.transaction.xa.XAResource;

/**
 * Releases the PostgreSQL locks of a transaction with xalog at its timeout. Atomikos leaves that to the application's
 * thread, which may be stuck.
 */
final class TimeoutAbort implements FSMEnterListener {
    private static final System.Logger LOGGER = System.getLogger(TimeoutAbort.class.getName());
    private static final long CHECK_INTERVAL_MILLIS = 1000;
    private static final Executor THREAD_STARTER = task -> {
        Thread thread = new Thread(task, "xalog-timeout-abort");
        thread.setDaemon(true);
        thread.start();
    };

    private final BranchResources resources;
    private final Map<XAResource, CompletableFuture<Void>> aborts = new IdentityHashMap<>();
    private final AtomicBoolean hasStarted = new AtomicBoolean();
    /** From then on, a pool may lend the connections to another transaction. */
    private boolean isCompleting;

    private TimeoutAbort(BranchResources resources) {
        this.resources = resources;
    }

    /** A timeout adds a participant that votes no, and thereby enters the active state again. */
    static void addListener(BranchResources resources) {
        TimeoutAbort listener = new TimeoutAbort(resources);
        for (TxState state : List.of(TxState.ACTIVE, TxState.PREPARING, TxState.ABORTING)) {
            resources.coordinator().addFSMEnterListener(listener, state);
        }
    }

    static boolean hasTimedOut(CoordinatorImp coordinator) {
        return (Boolean) PrivateFields.getField(CoordinatorImp.class, "timedout", coordinator);
    }

    @Override
    public void preEnter(FSMEnterEvent event) {
        if (event.getState() != TxState.ACTIVE) {
            synchronized (this) {
                isCompleting = true;
                aborts.forEach(TimeoutAbort::waitForAbort);
                aborts.clear();
            }
        }
    }

    /** It runs under the coordinator's lock, which must not wait for a statement of the application. */
    @Override
    public void entered(FSMEnterEvent event) {
        if (event.getState() == TxState.ACTIVE && hasTimedOut(resources.coordinator()) && !hasStarted.getAndSet(true)) {
            resources.recordResources();
            List<XAResource> branchResources = List.copyOf(resources.firstResources().values());
            if (SupportedResources.hasXalogResource(branchResources)) {
                branchResources.stream().filter(PostgresBranches::isPostgresBranch).forEach(this::startAbort);
            }
        }
    }

    /** Each resource has its own thread, so that a silent server does not delay the others. */
    private synchronized void startAbort(XAResource resource) {
        if (isCompleting || aborts.containsKey(resource)) {
            return;
        }
        CompletableFuture<Void> abort =
                CompletableFuture.runAsync(() -> PostgresBranches.abortBranch(resource), THREAD_STARTER);
        aborts.put(resource, abort);
        scheduleCheck(resource, abort, PostgresBranches.XA_CALL_TIMEOUT_MILLIS);
    }

    private void scheduleCheck(XAResource resource, CompletableFuture<Void> abort, long delayMillis) {
        CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, task -> {
            if (!abort.isDone()) {
                THREAD_STARTER.execute(task);
            }
        }).execute(() -> releaseBlockedThread(resource, abort));
    }

    /**
     * The application cannot reach its completion while it waits for the abort, or for a silent server ahead of the
     * abort. An unused connection stays open, because the pool would lend it even if it were closed.
     */
    private synchronized void releaseBlockedThread(XAResource resource, CompletableFuture<Void> abort) {
        if (isCompleting || abort.isDone()) {
            return;
        }
        if (PostgresBranches.hasWaitingThread(resource)) {
            closeConnection(resource);
        } else {
            scheduleCheck(resource, abort, CHECK_INTERVAL_MILLIS);
        }
    }

    private static void closeConnection(XAResource resource) {
        try {
            PostgresBranches.abortConnection(resource);
        } catch (SQLException | IllegalStateException failure) {
            LOGGER.log(Level.WARNING, "cannot close the PostgreSQL connection of a timed-out transaction", failure);
        }
    }

    /** An unfinished abort must not reach the connection's next transaction, so its connection is closed. */
    private static void waitForAbort(XAResource resource, CompletableFuture<Void> abort) {
        try {
            abort.orTimeout(PostgresBranches.XA_CALL_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS).join();
        } catch (CompletionException failure) {
            closeConnection(resource);
            LOGGER.log(Level.WARNING, "cannot abort the PostgreSQL branch of a timed-out transaction", failure);
        }
    }
}
