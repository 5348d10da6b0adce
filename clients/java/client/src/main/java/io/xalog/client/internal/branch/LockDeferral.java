package io.xalog.client.internal.branch;

import io.xalog.client.XalogXid;
import io.xalog.client.internal.xa.ManagerAdapter;

/** The manager's permission for the branches of one XID to acquire locks with their votes. */
final class LockDeferral {
    private enum State { UNREQUESTED, ACTIVE, ENDED }

    private final XalogXid xid;
    private final Runnable sender;
    private State state = State.UNREQUESTED;

    /** The manager runs sender if it withdraws the permission. sender must call {@link #endDeferral} first. */
    LockDeferral(XalogXid xid, Runnable sender) {
        this.xid = xid;
        this.sender = sender;
    }

    /** Asks the manager at the first call, because its permission costs a synchronization. */
    synchronized boolean tryStartDeferral() {
        if (state == State.UNREQUESTED) {
            ManagerAdapter adapter = ManagerAdapter.findAdapter(xid);
            state = adapter != null && adapter.tryDeferLocks(xid, sender) ? State.ACTIVE : State.ENDED;
        }
        return state == State.ACTIVE;
    }

    synchronized void endDeferral() {
        state = State.ENDED;
    }
}
