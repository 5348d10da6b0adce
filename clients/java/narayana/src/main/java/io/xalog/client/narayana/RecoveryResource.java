package io.xalog.client.narayana;

import io.xalog.client.jdbc.PostgresBranches;
import io.xalog.client.jdbc.PostgresDecisions;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.sql.XAConnection;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/**
 * A database's resource for Narayana's recovery, which opens a connection for each call. A pooled one may be dead, and
 * all of a pool's may be waiting for the locks of the branch that recovery has to decide.
 */
final class RecoveryResource implements XAResource {
    interface Connector {
        XAConnection openConnection() throws SQLException;
    }

    private interface ResourceCall<T> {
        T callResource(XAResource resource) throws XAException, SQLException;
    }

    private static final long PROBE_TIMEOUT_MILLIS = 2000;

    private final Connector connector;
    /** From a login's timeout or slow failure until any login succeeds or fails within PROBE_TIMEOUT_MILLIS. */
    private volatile boolean isSilent;
    private volatile long nextProbeNanos;

    RecoveryResource(Connector connector) {
        this.connector = connector;
    }

    /**
     * A driver's login has no timeout by default, and a frozen server's kernel still accepts connections. Narayana's
     * only thread scans again for each record of this database, so a silent one gets only a short, occasional wait.
     * A slow failure counts as silence, because the driver's connectTimeout ends a login to an unreachable host.
     */
    private XAConnection openConnection() throws SQLException {
        long startNanos = System.nanoTime();
        boolean isProbe = isSilent;
        if (isProbe && startNanos - nextProbeNanos < 0) {
            throw new SQLException("cannot open a connection for recovery: the last login got no response");
        }
        nextProbeNanos = startNanos + TimeUnit.MILLISECONDS.toNanos(PostgresBranches.XA_CALL_TIMEOUT_MILLIS);
        AtomicBoolean hasResponded = new AtomicBoolean();
        Runnable recordResponse = () -> {
            hasResponded.set(true);
            isSilent = false;
        };
        CompletableFuture<XAConnection> result = new CompletableFuture<>();
        Thread thread = new Thread(() -> {
            try {
                XAConnection connection = connector.openConnection();
                recordResponse.run();
                if (!result.complete(connection)) {
                    closeConnection(connection);
                }
            } catch (SQLException | RuntimeException failure) {
                if (System.nanoTime() - startNanos < TimeUnit.MILLISECONDS.toNanos(PROBE_TIMEOUT_MILLIS)) {
                    recordResponse.run();
                }
                result.completeExceptionally(failure);
            }
        }, "xalog-recovery-login");
        thread.setDaemon(true);
        thread.start();
        try {
            return result.orTimeout(isProbe ? PROBE_TIMEOUT_MILLIS : PostgresBranches.XA_CALL_TIMEOUT_MILLIS,
                    TimeUnit.MILLISECONDS).join();
        } catch (CompletionException failure) {
            // If the login ends just after this test, the next probe corrects the flag.
            isSilent = !hasResponded.get();
            throw new SQLException("cannot open a connection for recovery: " + failure.getCause(), failure.getCause());
        }
    }

    private <T> T callDatabase(ResourceCall<T> call) throws XAException {
        try {
            XAConnection connection = openConnection();
            try {
                XAResource resource = connection.getXAResource();
                PostgresBranches.setXaCallTimeout(resource);
                return call.callResource(resource);
            } finally {
                closeConnection(connection);
            }
        } catch (SQLException exception) {
            throw (XAException) new XAException(XAException.XAER_RMFAIL).initCause(exception);
        }
    }

    private static void closeConnection(XAConnection connection) {
        try {
            connection.close();
        } catch (SQLException ignored) {
            // It must not replace the call's result.
        }
    }

    @Override
    public Xid[] recover(int flags) throws XAException {
        if ((flags & TMSTARTRSCAN) == 0) {
            return new Xid[0];
        }
        return callDatabase(resource -> resource.recover(TMSTARTRSCAN));
    }

    @Override
    public void commit(Xid xid, boolean onePhase) throws XAException {
        callDatabase(resource -> {
            PostgresBranches.prepareForDecision(resource);
            PostgresDecisions.wrapResource(resource).commit(xid, onePhase);
            return null;
        });
    }

    @Override
    public void rollback(Xid xid) throws XAException {
        callDatabase(resource -> {
            PostgresBranches.prepareForDecision(resource);
            PostgresDecisions.wrapResource(resource).rollback(xid);
            return null;
        });
    }

    @Override
    public void forget(Xid xid) throws XAException {
        callDatabase(resource -> {
            resource.forget(xid);
            return null;
        });
    }

    @Override
    public void start(Xid xid, int flags) throws XAException {
        throw new XAException(XAException.XAER_PROTO);
    }

    @Override
    public void end(Xid xid, int flags) throws XAException {
        throw new XAException(XAException.XAER_PROTO);
    }

    @Override
    public int prepare(Xid xid) throws XAException {
        throw new XAException(XAException.XAER_PROTO);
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
