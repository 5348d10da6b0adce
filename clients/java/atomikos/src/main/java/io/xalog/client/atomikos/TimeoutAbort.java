package io.xalog.client.atomikos;

import com.atomikos.finitestates.FSMEnterEvent;
import com.atomikos.finitestates.FSMEnterListener;
import com.atomikos.icatch.imp.CoordinatorImp;
import com.atomikos.recovery.TxState;
import io.xalog.client.jdbc.PostgresBranches;
import io.xalog.client.jdbc.SupportedResources;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.transaction.xa.XAResource;

/**
 * Releases the PostgreSQL locks of a transaction with xalog at its timeout. Atomikos leaves that to the application's
 * thread, which may be stuck.
 */
final class TimeoutAbort implements FSMEnterListener {
    private final BranchResources resources;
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

    @Override
    public void preEnter(FSMEnterEvent event) {
        if (event.getState() != TxState.ACTIVE) {
            synchronized (this) {
                isCompleting = true;
            }
        }
    }

    /** It runs under the coordinator's lock, which must not wait for a statement of the application. */
    @Override
    public void entered(FSMEnterEvent event) {
        if (event.getState() == TxState.ACTIVE
                && (Boolean) PrivateFields.getField(CoordinatorImp.class, "timedout", resources.coordinator())
                && !hasStarted.getAndSet(true)) {
            resources.recordResources();
            List<XAResource> branchResources = List.copyOf(resources.firstResources().values());
            if (SupportedResources.hasXalogResource(branchResources)) {
                Thread thread = new Thread(() -> branchResources.forEach(this::abortBranch), "xalog-timeout-abort");
                thread.setDaemon(true);
                thread.start();
            }
        }
    }

    private synchronized void abortBranch(XAResource resource) {
        if (!isCompleting) {
            PostgresBranches.abortBranch(resource);
        }
    }
}
