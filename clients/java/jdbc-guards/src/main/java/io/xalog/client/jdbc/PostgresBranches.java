package io.xalog.client.jdbc;

import io.xalog.client.internal.xa.ManagerAdapter;
import java.lang.reflect.Field;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/** For the managers' adapters: the state of pgjdbc's connections that no XA call shows or changes. */
public final class PostgresBranches {
    public static final int XA_CALL_TIMEOUT_MILLIS = 20_000;

    private PostgresBranches() {
    }

    /**
     * Throws IllegalStateException if resource is or wraps a PostgreSQL branch that an SQL error has aborted. Its
     * PREPARE TRANSACTION would roll back without an error, and pgjdbc would vote to commit. Must run after the
     * transaction's last statement and before its first prepare.
     */
    public static void checkNotAborted(XAResource resource) {
        if (!ManagerAdapter.isXalogResource(resource) && listConnections(resource).anyMatch(
                connection -> hasState(connection, "FAILED"))) {
            throw new IllegalStateException("an SQL error has aborted the transaction's PostgreSQL branch; to"
                    + " continue after an error, roll back to a savepoint or set autosave=always in the JDBC URL");
        }
    }

    /**
     * Throws IllegalStateException if resource is or wraps a read-only connection. pgjdbc prepares its branch, which
     * may have writes, and then votes XA_RDONLY, so the manager never commits it.
     */
    static void checkNotReadOnly(XAResource resource) {
        if (listConnections(resource).anyMatch(PostgresBranches::isReadOnly)) {
            throw UnsupportedResources.buildRefusal("a read-only PostgreSQL connection",
                    "pgjdbc leaves its branch prepared",
                    "readOnly=false with a role that cannot write, or a connection outside the transaction");
        }
    }

    private static boolean isReadOnly(Connection connection) {
        try {
            return connection.isReadOnly();
        } catch (SQLException closedConnection) {
            // Its prepare fails too.
            return false;
        }
    }

    /** Whether connection is or wraps the one on which resource runs its PostgreSQL branch. */
    public static boolean isConnectionOf(XAResource resource, Connection connection) throws SQLException {
        for (Connection physical : listConnections(resource).toList()) {
            if (connection.isWrapperFor(physical.getClass()) && connection.unwrap(physical.getClass()) == physical) {
                return true;
            }
        }
        return false;
    }

    /** Whether resource is or wraps one of pgjdbc. */
    public static boolean isPostgresBranch(XAResource resource) {
        return listDriverResources(resource).findAny().isPresent();
    }

    /**
     * Closes the connection of an unprepared PostgreSQL branch, which rolls it back. After a rollback on the open
     * connection, a statement that another thread is about to run would commit alone.
     */
    public static void abortConnection(XAResource resource) throws SQLException {
        for (Connection connection : listConnections(resource).toList()) {
            connection.abort(Runnable::run);
            // A server that waits for a lock does not notice the closed socket.
            callMethod(callMethod(connection, "getQueryExecutor"), "sendQueryCancel");
        }
    }

    /**
     * Releases the locks of an unprepared PostgreSQL branch, and makes its later statements fail. Unlike
     * {@link #abortConnection} it suits a pool that does not validate its connections. The branch still needs its
     * rollback. The chained transaction keeps a concurrent statement from committing alone. It sets no network
     * timeout, which would close the connection of a server that may resume before that rollback.
     */
    public static void abortBranch(XAResource resource) {
        for (Connection connection : listConnections(resource).toList()) {
            callMethod(callMethod(connection, "getQueryExecutor"), "sendQueryCancel");
            try (Statement statement = connection.createStatement()) {
                statement.execute("ROLLBACK AND CHAIN; DO $$BEGIN RAISE 'the JTA transaction has timed out'; END$$");
            } catch (SQLException expected) {
                // Any error aborts the server's transaction.
            }
        }
    }

    /** Whether a thread waits for another one's call on the connection of resource. */
    public static boolean hasWaitingThread(XAResource resource) {
        return listConnections(resource).map(connection -> callMethod(connection, "getQueryExecutor"))
                .anyMatch(executor -> readField(executor, executor.getClass().getSuperclass(), "lock")
                        instanceof ReentrantLock lock && lock.hasQueuedThreads());
    }

    /**
     * Limits the wait for each response on the connection of resource, unless it has a network timeout. A server that
     * has lost its power resets no connection. Returns whether it set one. pgjdbc closes a connection that times out.
     */
    public static boolean setXaCallTimeout(XAResource resource) {
        return replaceNetworkTimeout(resource, 0, XA_CALL_TIMEOUT_MILLIS);
    }

    /** Reverses {@link #setXaCallTimeout}, so that the application's statements may take longer. */
    public static void clearXaCallTimeout(XAResource resource) {
        replaceNetworkTimeout(resource, XA_CALL_TIMEOUT_MILLIS, 0);
    }

    /** Sets newMillis if the connection's network timeout is expectedMillis, where 0 is none. Returns whether so. */
    public static boolean replaceNetworkTimeout(XAResource resource, int expectedMillis, int newMillis) {
        boolean isReplaced = false;
        for (Connection connection : listConnections(resource).toList()) {
            try {
                if (connection.getNetworkTimeout() == expectedMillis) {
                    connection.setNetworkTimeout(Runnable::run, newMillis);
                    isReplaced = true;
                }
            } catch (SQLException closedConnection) {
                // Each call on it fails at once.
            }
        }
        return isReplaced;
    }

    /**
     * Lets a connection that only recovery uses decide a branch. pgjdbc refuses that in the transaction that a pool's
     * initial SQL may have left open.
     */
    public static void prepareForDecision(XAResource resource) throws SQLException {
        for (Connection connection : listConnections(resource).toList()) {
            connection.setAutoCommit(true);
        }
    }

    /** Returns null unless resource has a connection, and neither an unprepared branch nor a transaction. */
    static Connection findIdleConnection(XAResource resource) {
        return !hasNoBranch(resource) ? null
                : listConnections(resource).filter(connection -> hasState(connection, "IDLE")).findFirst().orElse(null);
    }

    /**
     * Calls recover, and ends any transaction that this opens on a connection that was not in use. pgjdbc 42.7.11
     * leaves one without autoCommit, and then refuses to decide a branch.
     */
    public static Xid[] scanBranches(XAResource resource, int flags) throws XAException, SQLException {
        List<Connection> idleConnections = !hasNoBranch(resource) ? List.of()
                : listConnections(resource).filter(connection -> hasState(connection, "IDLE")).toList();
        try {
            return resource.recover(flags);
        } finally {
            for (Connection connection : idleConnections) {
                if (hasNoBranch(resource) && !hasState(connection, "IDLE") && !connection.getAutoCommit()) {
                    connection.rollback();
                }
            }
        }
    }

    /** Returns null unless the server has sent warning. */
    static Object findRoutineName(SQLWarning warning) {
        return warning.getClass().getName().endsWith("postgresql.util.PSQLWarning")
                ? callMethod(callMethod(warning, "getServerErrorMessage"), "getRoutine") : null;
    }

    static boolean hasState(Connection connection, String transactionState) {
        return callMethod(connection, "getTransactionState").toString().equals(transactionState);
    }

    static boolean hasNoBranch(XAResource resource) {
        return listDriverResources(resource)
                .allMatch(driver -> readField(driver, driver.getClass(), "currentXid") == null);
    }

    /** The ConnectionEventListeners, which identify a pool that enlists the driver's own resource. */
    static Stream<?> listListeners(XAResource resource) {
        return listDriverResources(resource).flatMap(
                driver -> ((List<?>) readField(driver, driver.getClass().getSuperclass(), "listeners")).stream());
    }

    /** By name, because the driver may be absent, relocated or in another class loader. */
    static boolean isDriverResource(XAResource layer) {
        return layer.getClass().getName().endsWith("postgresql.xa.PGXAConnection");
    }

    static Stream<XAResource> listDriverResources(XAResource resource) {
        return ManagerAdapter.isXalogResource(resource) ? Stream.empty()
                : ResourceWrappers.listLayers(resource).stream().filter(PostgresBranches::isDriverResource);
    }

    static Stream<Connection> listConnections(XAResource resource) {
        return listDriverResources(resource).map(driver -> (Connection) readField(driver, driver.getClass(), "conn"));
    }

    private static Object readField(Object owner, Class<?> declaringClass, String name) {
        try {
            Field field = declaringClass.getDeclaredField(name);
            field.setAccessible(true);
            return ResourceWrappers.readField(field, owner);
        } catch (NoSuchFieldException exception) {
            throw buildAccessError(name, exception);
        }
    }

    static Object callMethod(Object owner, String name) {
        try {
            return owner.getClass().getMethod(name).invoke(owner);
        } catch (ReflectiveOperationException exception) {
            throw buildAccessError(name, exception);
        }
    }

    static IllegalStateException buildAccessError(String memberName, Exception cause) {
        return new IllegalStateException("cannot access " + memberName + " of pgjdbc; use pgjdbc 42.7", cause);
    }
}
