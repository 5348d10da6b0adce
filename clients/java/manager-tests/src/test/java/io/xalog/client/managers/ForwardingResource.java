package io.xalog.client.managers;

import java.util.function.Supplier;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/** An application's wrapper, whose target the client cannot find. */
class ForwardingResource implements XAResource {
    /** One whose target is in a field of the type XAResource. */
    static final class Readable extends ForwardingResource {
        private final XAResource target;

        Readable(XAResource target) {
            super(() -> target);
            this.target = target;
        }

        @Override
        public String toString() {
            return target.toString();
        }
    }

    private final Supplier<XAResource> targetSupplier;

    ForwardingResource(Supplier<XAResource> targetSupplier) {
        this.targetSupplier = targetSupplier;
    }

    @Override
    public void start(Xid xid, int flags) throws XAException {
        targetSupplier.get().start(xid, flags);
    }

    @Override
    public void end(Xid xid, int flags) throws XAException {
        targetSupplier.get().end(xid, flags);
    }

    @Override
    public int prepare(Xid xid) throws XAException {
        return targetSupplier.get().prepare(xid);
    }

    @Override
    public void commit(Xid xid, boolean onePhase) throws XAException {
        targetSupplier.get().commit(xid, onePhase);
    }

    @Override
    public void rollback(Xid xid) throws XAException {
        targetSupplier.get().rollback(xid);
    }

    @Override
    public void forget(Xid xid) {
    }

    @Override
    public Xid[] recover(int flags) throws XAException {
        return new Xid[0];
    }

    @Override
    public boolean isSameRM(XAResource other) {
        return other == this;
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
