package io.xalog.client.managers;

import io.xalog.testing.HookResource;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/** Only the first TMSUSPEND in the JVM succeeds. */
final class SuspendableResource extends HookResource {
    private static final long serialVersionUID = 1L;
    static int suspendedCount;
    private static int suspensionAttemptCount;

    SuspendableResource() {
        super(null, null);
    }

    @Override
    public void start(Xid xid, int flags) {
        if (flags == TMRESUME) {
            suspendedCount--;
        }
    }

    @Override
    public void end(Xid xid, int flags) throws XAException {
        if (flags == TMSUSPEND) {
            if (++suspensionAttemptCount > 1) {
                throw new XAException(XAException.XAER_INVAL);
            }
            suspendedCount++;
        }
    }

    @Override
    public boolean isSameRM(XAResource other) {
        return other == this;
    }
}
