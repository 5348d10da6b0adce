package io.xalog.client.managers;

import java.sql.SQLException;
import javax.sql.XAConnection;
import org.postgresql.core.BaseConnection;
import org.postgresql.xa.PGXAConnection;
import org.postgresql.xa.PGXADataSource;

/** Stands for another vendor's driver, because the client does not know the class of its resources. */
public final class OtherDataSource extends PGXADataSource {
    private static final long serialVersionUID = 1L;

    static final class OtherConnection extends PGXAConnection {
        OtherConnection(BaseConnection connection) throws SQLException {
            super(connection);
        }
    }

    public OtherDataSource() {
    }

    @Override
    public XAConnection getXAConnection(String user, String password) throws SQLException {
        return new OtherConnection((BaseConnection) getConnection(user, password));
    }
}
