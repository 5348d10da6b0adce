package io.xalog.client.narayana;

import com.google.common.collect.MapMaker;
import io.xalog.client.jdbc.PostgresBranches;
import io.xalog.client.jdbc.PostgresDecisions;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/**
 * A PostgreSQL resource that the application has registered for Narayana's recovery. A silent server delays the scans
 * of the other resources only once. A network timeout would close the connection, which may never be replaced.
 */
record RegisteredResource(XAResource target) implements XAResource {
    /** By resource or helper, its latest call that has timed out. */
    private static final Map<Object, Future<?>> LATE_CALLS = new MapMaker().weakKeys().makeMap();

    static XAResource wrapResource(XAResource resource) {
        return PostgresBranches.isPostgresBranch(resource) ? new RegisteredResource(resource) : resource;
    }

    /** Runs call on another thread. Fails at once while an earlier call of owner is overdue. */
    static <T> T callWithTimeout(Object owner, Callable<T> call) throws XAException {
        Future<?> lateCall = LATE_CALLS.get(owner);
        if (lateCall != null && !lateCall.isDone()) {
            throw createFailure(new TimeoutException("an earlier recovery call has not returned yet"));
        }
        LATE_CALLS.remove(owner, lateCall);
        FutureTask<T> task = new FutureTask<>(call);
        Thread thread = new Thread(task, "xalog-recovery-call");
        thread.setDaemon(true);
        thread.start();
        try {
            return task.get(PostgresBranches.XA_CALL_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        } catch (ExecutionException failure) {
            throw failure.getCause() instanceof XAException cause ? cause : createFailure(failure.getCause());
        } catch (TimeoutException | InterruptedException failure) {
            if (failure instanceof InterruptedException) {
                Thread.currentThread().interrupt();
            }
            LATE_CALLS.put(owner, task);
            throw createFailure(failure);
        }
    }

    private static XAException createFailure(Throwable cause) {
        return (XAException) new XAException(XAException.XAER_RMFAIL).initCause(cause);
    }

    @Override
    public Xid[] recover(int flags) throws XAException {
        return callWithTimeout(target, () -> PostgresBranches.scanBranches(target, flags));
    }

    @Override
    public void commit(Xid xid, boolean onePhase) throws XAException {
        callWithTimeout(target, () -> {
            PostgresDecisions.wrapResource(target).commit(xid, onePhase);
            return null;
        });
    }

    @Override
    public void rollback(Xid xid) throws XAException {
        callWithTimeout(target, () -> {
            PostgresDecisions.wrapResource(target).rollback(xid);
            return null;
        });
    }

    @Override
    public void forget(Xid xid) throws XAException {
        target.forget(xid);
    }

    @Override
    public void start(Xid xid, int flags) throws XAException {
        target.start(xid, flags);
    }

    @Override
    public void end(Xid xid, int flags) throws XAException {
        target.end(xid, flags);
    }

    @Override
    public int prepare(Xid xid) throws XAException {
        return target.prepare(xid);
    }

    @Override
    public boolean isSameRM(XAResource other) throws XAException {
        return target.isSameRM(other instanceof RegisteredResource wrapper ? wrapper.target : other);
    }

    @Override
    public int getTransactionTimeout() throws XAException {
        return target.getTransactionTimeout();
    }

    @Override
    public boolean setTransactionTimeout(int seconds) throws XAException {
        return target.setTransactionTimeout(seconds);
    }
}
