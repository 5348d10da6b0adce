package io.xalog.client.managers;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import javax.sql.XAConnection;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.postgresql.core.BaseConnection;

/** Each scan ends with a query without autoCommit, which leaves a transaction open as in pgjdbc 42.7.11. */
final class QueryingScanResource extends ForwardingResource {
    /** The client finds the driver through a field of this type. */
    private final XAResource target;
    private final Connection physical;
    private final String query;

    QueryingScanResource(XAConnection connection, String query) throws SQLException {
        super(() -> (XAResource) connection);
        target = connection.getXAResource();
        physical = connection.getConnection().unwrap(BaseConnection.class);
        physical.setAutoCommit(false);
        this.query = query;
    }

    @Override
    public Xid[] recover(int flags) throws XAException {
        Xid[] xids = target.recover(flags);
        try (Statement statement = physical.createStatement()) {
            statement.execute(query);
        } catch (SQLException exception) {
            throw new IllegalStateException(exception);
        }
        return xids;
    }
}
