package io.xalog.client.managers;

import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/**
 * Answers like a primary that has committed a branch without its standby, and then like the promoted standby, on which
 * the branch is still prepared. All instances stand for one database.
 */
final class UnreplicatedResource extends ForwardingResource {
    private static final AtomicInteger COMMIT_COUNT = new AtomicInteger();
    private static final AtomicBoolean HIDES_BRANCH = new AtomicBoolean();

    private final XAResource target;

    UnreplicatedResource(XAResource target) {
        super(() -> target);
        this.target = target;
    }

    @Override
    public void commit(Xid xid, boolean onePhase) throws XAException {
        switch (COMMIT_COUNT.incrementAndGet()) {
            case 1 -> throw new XAException(XAException.XAER_RMFAIL);
            case 2 -> {
                HIDES_BRANCH.set(true);
                throw (XAException) new XAException(XAException.XAER_NOTA)
                        .initCause(new SQLException("the prepared transaction does not exist", "42704"));
            }
            default -> target.commit(xid, onePhase);
        }
    }

    @Override
    public Xid[] recover(int flags) throws XAException {
        return HIDES_BRANCH.getAndSet(false) ? new Xid[0] : target.recover(flags);
    }
}
