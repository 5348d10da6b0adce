package io.xalog.testing;

import java.io.Serializable;
import java.util.concurrent.Callable;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/**
 * A participant without data that runs a hook in its prepare or commit. Managers call participants in the
 * order of enlistment, so its position selects a step of the protocol, and no real resource needs a wrapper.
 */
public class HookResource implements XAResource, Serializable {
    /** Prints "result crashed" and halts the JVM. */
    public static final Callable<Void> CRASH = () -> {
        System.out.println("result crashed");
        Runtime.getRuntime().halt(1);
        return null;
    };

    private static final long serialVersionUID = 1L;

    private final transient Callable<?> prepareHook;
    private final transient Callable<?> commitHook;
    private transient boolean isHeuristicallyCommitted;

    public HookResource(Callable<?> prepareHook, Callable<?> commitHook) {
        this.prepareHook = prepareHook;
        this.commitHook = commitHook;
    }

    /** Answers a rollback with XA_HEURCOM. */
    public static HookResource createHeuristicallyCommitted() {
        HookResource resource = new HookResource(null, null);
        resource.isHeuristicallyCommitted = true;
        return resource;
    }

    private static void runHook(Callable<?> hook) {
        try {
            if (hook != null) {
                hook.call();
            }
        } catch (Exception exception) {
            throw new IllegalStateException(exception);
        }
    }

    @Override
    public int prepare(Xid xid) throws XAException {
        runHook(prepareHook);
        return XA_OK;
    }

    @Override
    public void commit(Xid xid, boolean onePhase) throws XAException {
        runHook(commitHook);
    }

    @Override
    public void start(Xid xid, int flags) {
    }

    @Override
    public void end(Xid xid, int flags) throws XAException {
    }

    @Override
    public void rollback(Xid xid) throws XAException {
        if (isHeuristicallyCommitted) {
            throw new XAException(XAException.XA_HEURCOM);
        }
    }

    @Override
    public void forget(Xid xid) {
    }

    @Override
    public Xid[] recover(int flags) {
        return new Xid[0];
    }

    @Override
    public boolean isSameRM(XAResource other) {
        return other instanceof HookResource;
    }

    @Override
    public int getTransactionTimeout() {
        return 0;
    }

    @Override
    public boolean setTransactionTimeout(int seconds) {
        return false;
    }
}
