package io.xalog.client.jdbc;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.Base64;
import java.util.List;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/**
 * For the managers' adapters: decides prepared PostgreSQL branches regardless of their session's settings. With
 * statement_timeout, COMMIT PREPARED stops waiting for the synchronous standby and still succeeds, so the manager would
 * delete its record of a commit that a failover loses. And only a branch's owner may decide it, which is another role
 * after SET LOCAL ROLE.
 */
public final class PostgresDecisions {
    /** The server's function that warns of a cancelled wait. The text depends on its locale. */
    private static final String WAIT_ROUTINE_NAME = "SyncRepWaitForLSN";
    private static final String SETTINGS_SQL = "SELECT current_setting('statement_timeout'), current_setting('role'),"
            + " (SELECT owner::text FROM pg_catalog.pg_prepared_xacts WHERE gid = ? AND owner <> current_user"
            + " AND current_setting('is_superuser') = 'off'), pg_backend_pid()";
    /** NULL resets a setting. */
    private static final String APPLY_SQL = "SELECT set_config('statement_timeout', NULL, false),"
            + " set_config('statement_timeout', ?, false), set_config('role', ?, false)";
    private static final String UNSAFE_SETTING_SQL = """
            SELECT CASE WHEN has_standby AND current_setting('client_min_messages') = 'error' THEN 'messages'
                WHEN pg_backend_pid()::text = ? THEN 'none'
                ELSE 'pooler' END
            FROM (SELECT current_setting('synchronous_standby_names') <> '' AS has_standby) AS server""";
    /** A separate query, because the server requires the right to read each view that a query names. */
    private static final String UNSAFE_POOLER_SETTING_SQL = """
            SELECT CASE WHEN current_user <> session_user
                    AND NOT (SELECT rolsuper FROM pg_catalog.pg_roles WHERE rolname = session_user) THEN 'role'
                WHEN has_standby AND (SELECT setting <> '0' OR reset_val <> '0' FROM pg_catalog.pg_settings
                    WHERE name = 'statement_timeout') THEN 'timeout'
                ELSE 'none' END
            FROM (SELECT current_setting('synchronous_standby_names') <> '' AS has_standby) AS server""";

    /** A null statementTimeout follows the server's configuration. */
    private record Settings(String statementTimeout, String role) {
        /** Returns the statement_timeout of the server's configuration. */
        String applyTo(Connection connection) throws SQLException {
            return runQuery(connection, APPLY_SQL, statementTimeout, role)[0];
        }
    }

    private PostgresDecisions() {
    }

    /**
     * Must run after the last statement of a transaction with resources, and before its first prepare. Beside xalog, it
     * throws IllegalStateException if a branch has a setting or a driver with which its decision is unsafe.
     */
    public static void prepareForVotes(List<XAResource> resources) {
        if (SupportedResources.hasXalogResource(resources)) {
            resources.forEach(PostgresDecisions::checkSettings);
        }
    }

    private static void checkSettings(XAResource resource) {
        Connection connection = PostgresTransactions.findOpenConnection(resource);
        if (connection == null) {
            return;
        }
        boolean hasTimeout = PostgresBranches.setXaCallTimeout(resource);
        try {
            String result = readRow(connection, UNSAFE_SETTING_SQL, getLoginProcessId(connection))[0];
            switch (result.equals("pooler") ? readRow(connection, UNSAFE_POOLER_SETTING_SQL)[0] : result) {
                case "messages" -> throw UnsupportedResources.buildRefusal(
                        "client_min_messages=error beside a synchronous PostgreSQL standby",
                        "it hides that a prepare or commit has not reached the standby", "client_min_messages=warning");
                case "role" -> throw UnsupportedResources.buildRefusal("SET ROLE behind a pooler such as PgBouncer",
                        "only that role may commit the branch", "a direct connection, or a login as that role");
                case "timeout" -> throw UnsupportedResources.buildRefusal(
                        "statement_timeout behind a pooler such as PgBouncer, beside a synchronous PostgreSQL standby",
                        "it would end the commit's wait for the standby",
                        "a direct connection, or statement_timeout=0 and JDBC's query timeout");
                default -> { }
            }
        } catch (SQLException failure) {
            // The prepare of a lost connection fails by itself.
            if (!(boolean) PostgresBranches.callMethod(connection, "isClosed")) {
                throw new IllegalStateException("cannot check the PostgreSQL branch: " + failure.getMessage(), failure);
            }
        } finally {
            if (hasTimeout) {
                PostgresBranches.clearXaCallTimeout(resource);
            }
        }
    }

    /** A pooler reports its own ID at the login. It may run each statement in another client's session. */
    private static String getLoginProcessId(Connection connection) {
        return PostgresBranches.callMethod(connection, "getBackendPID").toString();
    }

    /** Returns resource itself unless it is or wraps one of pgjdbc. */
    public static XAResource wrapResource(XAResource resource) {
        InvocationHandler handler = (proxy, method, arguments) -> {
            boolean isDecision = method.getName().equals("rollback")
                    || method.getName().equals("commit") && arguments[1].equals(false);
            // On a connection that is in use, the driver refuses the call, or rolls back an unprepared branch.
            Connection connection = isDecision ? PostgresBranches.findIdleConnection(resource) : null;
            if (connection != null) {
                return decideBranch(connection, resource, method, arguments);
            }
            Object result = callMethod(resource, method, arguments);
            if (method.getName().equals("prepare")) {
                checkReplication(resource);
            }
            return result;
        };
        return !PostgresBranches.isPostgresBranch(resource) ? resource : (XAResource) Proxy.newProxyInstance(
                PostgresDecisions.class.getClassLoader(), new Class<?>[] {XAResource.class}, handler);
    }

    private static Object callMethod(Object target, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException exception) {
            throw exception.getCause();
        }
    }

    private static Object decideBranch(Connection connection, XAResource resource, Method method, Object[] arguments)
            throws Throwable {
        Settings ownSettings = null;
        try {
            String[] row = runQuery(connection, SETTINGS_SQL, buildName((Xid) arguments[0]));
            Settings currentSettings = new Settings(row[0], row[1]);
            Settings decisionSettings = new Settings("0", row[2] == null ? row[1] : row[2]);
            if (!decisionSettings.equals(currentSettings) && row[3].equals(getLoginProcessId(connection))) {
                String configuredTimeout = decisionSettings.applyTo(connection);
                ownSettings = configuredTimeout.equals(row[0]) ? new Settings(null, row[1]) : currentSettings;
            }
            connection.clearWarnings();
            callMethod(resource, method, arguments);
            if (method.getName().equals("commit")) {
                checkReplication(resource);
            }
            return null;
        } catch (SQLException failure) {
            throw createFailure(failure);
        } finally {
            if (ownSettings != null) {
                restoreSettings(connection, ownSettings);
            }
        }
    }

    private static XAException createFailure(SQLException cause) {
        return (XAException) new XAException(XAException.XAER_RMFAIL).initCause(cause);
    }

    /**
     * Must follow a prepare or commit on resource. Throws if that has succeeded without the synchronous standby, as
     * after an operator's pg_cancel_backend.
     */
    public static void checkReplication(XAResource resource) throws XAException {
        Connection connection = PostgresBranches.findIdleConnection(resource);
        try {
            SQLWarning warning = connection == null ? null : connection.getWarnings();
            if (warning != null) {
                connection.clearWarnings();
            }
            for (; warning != null; warning = warning.getNextWarning()) {
                if (WAIT_ROUTINE_NAME.equals(PostgresBranches.findRoutineName(warning))) {
                    throw new SQLException("PostgreSQL has stopped waiting, so its standby may lack the branch's"
                            + " prepare or commit: " + warning.getMessage());
                }
            }
        } catch (SQLException failure) {
            throw createFailure(failure);
        }
    }

    /** The connection's next user must not get another role. The decision's result stands either way. */
    private static void restoreSettings(Connection connection, Settings settings) {
        try {
            settings.applyTo(connection);
        } catch (SQLException failure) {
            try {
                connection.abort(Runnable::run);
            } catch (SQLException unreachable) {
                // pgjdbc throws it only for a null executor.
            }
        }
    }

    /** As pgjdbc encodes it. */
    private static String buildName(Xid xid) {
        Base64.Encoder encoder = Base64.getEncoder();
        return xid.getFormatId() + "_" + encoder.encodeToString(xid.getGlobalTransactionId()) + "_"
                + encoder.encodeToString(xid.getBranchQualifier());
    }

    /** Returns the only row, and leaves no transaction open. */
    private static String[] runQuery(Connection connection, String sql, String... parameters) throws SQLException {
        boolean wasAutoCommit = connection.getAutoCommit();
        connection.setAutoCommit(true);
        try {
            return readRow(connection, sql, parameters);
        } finally {
            if (!connection.isClosed()) {
                connection.setAutoCommit(wasAutoCommit);
            }
        }
    }

    private static String[] readRow(Connection connection, String sql, String... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setString(index + 1, parameters[index]);
            }
            ResultSet result = statement.executeQuery();
            result.next();
            String[] row = new String[result.getMetaData().getColumnCount()];
            for (int index = 0; index < row.length; index++) {
                row[index] = result.getString(index + 1);
            }
            return row;
        }
    }
}
