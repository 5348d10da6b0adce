package io.xalog.client.managers;

import java.sql.SQLException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.sql.XAConnection;
import org.postgresql.xa.PGXADataSource;

/** Its first login outside the pool never ends, like one to a frozen server whose kernel accepts connections. */
@SuppressWarnings("serial")
public final class BlockedLoginDataSource extends PGXADataSource {
    private static final AtomicBoolean IS_FIRST_LOGIN = new AtomicBoolean(true);

    @Override
    public XAConnection getXAConnection(String user, String password) throws SQLException {
        if (!Thread.currentThread().getName().equals("main") && IS_FIRST_LOGIN.getAndSet(false)) {
            new Semaphore(0).acquireUninterruptibly();
        }
        return super.getXAConnection(user, password);
    }
}
