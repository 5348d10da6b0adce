package io.xalog.client.narayana;

import com.arjuna.ats.jta.xa.XidImple;
import javax.transaction.xa.Xid;

/** Identifies a branch of pgjdbc behind any wrapper that passes the XID on: the driver's end method calls equals. */
final class ObservedXid extends XidImple {
    private static final long serialVersionUID = 1L;
    private static final StackWalker WALKER = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    private transient volatile boolean hasReachedPostgresDriver;

    ObservedXid(Xid xid) {
        super(xid);
    }

    boolean hasReachedPostgresDriver() {
        return hasReachedPostgresDriver;
    }

    @Override
    public boolean equals(Object other) {
        // By name, because the driver may be absent, relocated or in another class loader.
        if (other == this && WALKER.getCallerClass().getName().endsWith("postgresql.xa.PGXAConnection")) {
            hasReachedPostgresDriver = true;
        }
        return super.equals(other);
    }

    @Override
    public int hashCode() {
        return super.hashCode();
    }

    /** A resource may serialize its XID for a JVM that lacks this class. */
    private Object writeReplace() {
        return new XidImple(this);
    }
}
