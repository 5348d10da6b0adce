package io.xalog.client.managers;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.sql.Statement;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/** Fails each commit. One that is not the caller's prints "result" and its connection's network timeout. */
final class FailingCommitResource extends ForwardingResource {
    /** The client finds the driver through a field of this type. */
    private final XAResource target;
    private final Statement statement;
    private final Thread callerThread = Thread.currentThread();

    FailingCommitResource(XAResource target, Statement statement) {
        super(() -> target);
        this.target = target;
        this.statement = statement;
    }

    @Override
    public void commit(Xid xid, boolean onePhase) throws XAException {
        if (Thread.currentThread() != callerThread) {
            System.out.println("result " + assertDoesNotThrow(() -> statement.getConnection().getNetworkTimeout()));
        }
        throw new XAException(XAException.XAER_RMFAIL);
    }

    @Override
    public String toString() {
        return target.toString();
    }
}
