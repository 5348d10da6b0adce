package io.xalog.client.managers;

import java.sql.Connection;
import java.sql.SQLException;
import javax.sql.XAConnection;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.postgresql.core.BaseConnection;

/** Prints "result" and the network timeout of its PostgreSQL connection in each recovery scan. */
final class ScanReporter extends ForwardingResource {
    /** The client finds the driver through a field of this type. */
    private final XAResource target;
    private final Connection physical;

    ScanReporter(XAConnection connection) throws SQLException {
        super(() -> (XAResource) connection);
        target = connection.getXAResource();
        physical = connection.getConnection().unwrap(BaseConnection.class);
    }

    @Override
    public Xid[] recover(int flags) throws XAException {
        try {
            System.out.println("result " + physical.getNetworkTimeout());
        } catch (SQLException exception) {
            throw new IllegalStateException(exception);
        }
        return target.recover(flags);
    }
}
