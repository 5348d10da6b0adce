package io.xalog.client.jdbc;

import static io.xalog.client.jdbc.PostgresBranches.callMethod;
import static io.xalog.client.jdbc.PostgresBranches.hasState;
import static io.xalog.client.jdbc.PostgresBranches.listConnections;

import io.xalog.client.jdbc.EndedBranches.EndedBranchException;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.stream.Stream;
import javax.transaction.xa.XAResource;

/**
 * For the managers' adapters: detects that an SQL statement has ended the server's transaction of a PostgreSQL branch.
 * pgjdbc would prepare nothing, or only the later statements, and vote to commit.
 */
public final class PostgresTransactions {
    /** A local setting ends with its transaction. Unlike a query, it takes no snapshot. */
    private static final String MARKER_NAME = "xalog.branch";

    private PostgresTransactions() {
    }

    /** Throws IllegalStateException if resource has a branch whose connection is outside a transaction. */
    public static void checkNotIdle(XAResource resource) {
        if (PostgresBranches.listDriverResources(resource).anyMatch(driver -> !PostgresBranches.hasNoBranch(driver)
                && listConnections(driver).anyMatch(connection -> hasState(connection, "IDLE")))) {
            throw buildRefusal();
        }
    }

    /**
     * Throws IllegalStateException before pgjdbc 42.7.13. Those versions disable autoCommit instead of sending BEGIN,
     * so an unused branch and an ended one are both idle. They also discard the warning of a cancelled wait for a
     * standby. Unlike the version string, the field survives a relocation of the driver.
     */
    static void checkDriverVersion(XAResource resource) {
        if (PostgresBranches.listDriverResources(resource)
                .flatMap(driver -> Stream.of(driver.getClass().getDeclaredFields()))
                .anyMatch(field -> field.getName().equals("localAutoCommitMode"))) {
            throw UnsupportedResources.buildRefusal("pgjdbc before 42.7.13",
                    "it hides an SQL COMMIT or ROLLBACK that has ended the branch",
                    "pgjdbc 42.7.13 or newer (in Spring Boot, set the build property postgresql.version to 42.7.15)");
        }
    }

    /**
     * Must follow the start of the branch. Returns whether {@link #checkMarker} applies. It begins no transaction,
     * after which the driver would refuse setTransactionIsolation.
     */
    public static boolean setMarker(XAResource resource) {
        Connection connection = findOpenConnection(resource);
        if (connection != null) {
            try (Statement statement = connection.createStatement()) {
                executeWithoutAutosave(statement, "SET LOCAL " + MARKER_NAME + " = 'active'");
            } catch (SQLException failure) {
                // The application's statements fail too, and so does the check.
            }
        }
        return connection != null;
    }

    /** Throws IllegalStateException if another transaction has replaced the one in which {@link #setMarker} ran. */
    public static void checkMarker(XAResource resource) {
        Connection connection = findOpenConnection(resource);
        if (connection == null) {
            // The other checks cover the other states.
            return;
        }
        boolean hasTimeout = PostgresBranches.setXaCallTimeout(resource);
        try (Statement statement = connection.createStatement()) {
            ResultSet result = statement.executeQuery("SHOW " + MARKER_NAME);
            if (!result.next() || !result.getString(1).equals("active")) {
                throw buildRefusal();
            }
        } catch (SQLException failure) {
            throw new IllegalStateException("cannot check the PostgreSQL branch: " + failure.getMessage(), failure);
        } finally {
            if (hasTimeout) {
                PostgresBranches.clearXaCallTimeout(resource);
            }
        }
    }

    static Connection findOpenConnection(XAResource resource) {
        return listConnections(resource).filter(connection -> hasState(connection, "OPEN")).findFirst().orElse(null);
    }

    /** After an automatic savepoint, the server would refuse SET TRANSACTION. */
    private static void executeWithoutAutosave(Statement statement, String sql) throws SQLException {
        Connection connection = statement.getConnection();
        Enum<?> mode = (Enum<?>) callMethod(connection, "getAutosave");
        try {
            Method setter = connection.getClass().getMethod("setAutosave", mode.getDeclaringClass());
            setter.invoke(connection, mode.getDeclaringClass().getField("NEVER").get(null));
            try {
                statement.execute(sql);
            } finally {
                setter.invoke(connection, mode);
            }
        } catch (ReflectiveOperationException exception) {
            throw PostgresBranches.buildAccessError("setAutosave", exception);
        }
    }

    private static IllegalStateException buildRefusal() {
        return new EndedBranchException("an SQL COMMIT or ROLLBACK has ended the transaction's PostgreSQL branch, or"
                + " RESET ALL has cleared " + MARKER_NAME + "; some of its statements may have committed alone, so"
                + " check them, and run such SQL outside the JTA transaction");
    }
}
