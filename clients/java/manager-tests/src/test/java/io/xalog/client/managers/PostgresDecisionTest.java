package io.xalog.client.managers;

import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The settings of the application's session must not affect COMMIT PREPARED. */
class PostgresDecisionTest extends DatabaseFixture {
    private static final String WAITING_COMMITS = "pg_stat_activity WHERE wait_event = 'SyncRep'";

    private void runStatements(String... statements) throws SQLException {
        try (Connection connection = DriverManager.getConnection(postgres.getJdbcUrl())) {
            for (String statement : statements) {
                connection.createStatement().execute(statement);
            }
        }
    }

    private static String buildSqlStep(String sql) {
        return " sql:" + sql.replace(' ', '~');
    }

    /** It fails unless the session has that value. */
    private static String buildAssertionStep(String settingName, String value) {
        return buildSqlStep("SELECT 1 / (current_setting('" + settingName + "') = '" + value + "')::int");
    }

    private void setStandbyNames(String names) throws Exception {
        runStatements("ALTER SYSTEM SET synchronous_standby_names = '" + names + "'", "SELECT pg_reload_conf()");
    }

    /** The prepare does not wait for the standby, which never connects. */
    private void startUnreplicatedBooking(Manager manager, String lastSteps) throws Exception {
        setStandbyNames("absent");
        startSteps(manager, "begin write-node enlist-database insert" + buildSqlStep("SET statement_timeout = '1s'")
                + buildSqlStep("SET LOCAL synchronous_commit = local") + " commit" + lastSteps);
    }

    private void startSteps(Manager manager, String steps) throws Exception {
        jvm = startJvm(
                DatabaseProcess.class, List.of(manager.name(), postgres.getJdbcUrl(), node.getEndpoint(), steps));
    }

    @ParameterizedTest
    @EnumSource
    void statementTimeoutDoesNotEndTheWaitForTheStandby(Manager manager) throws Exception {
        startUnreplicatedBooking(manager, buildAssertionStep("statement_timeout", "1s"));
        waitUntil("the commit has waited beyond statement_timeout",
                () -> queryCount(WAITING_COMMITS + " AND query_start < now() - interval '2 s'") == 1);
        setStandbyNames("");
        assertEquals("ok", jvm.readUntil("result "));
        assertEquals(List.of(1L, 1L), readCounters());
    }

    private void cancelWaitForTheStandby() throws Exception {
        waitUntil("the wait is cancelled", () -> queryCount(
                "(SELECT pid FROM " + WAITING_COMMITS + " OFFSET 0) AS backends WHERE pg_cancel_backend(pid)") == 1);
    }

    /** A failover would lose the branch after the decision. */
    @ParameterizedTest
    @EnumSource
    void cancelledWaitOfThePrepareRollsBackTheBooking(Manager manager) throws Exception {
        setStandbyNames("absent");
        startSteps(manager, "begin write-node enlist-database insert commit");
        cancelWaitForTheStandby();
        setStandbyNames("");
        ApplicationFixture.assertContains(ROLLBACK, jvm.readUntil("result "));
        assertEquals(List.of(0L, 0L), readCounters());
        assertEquals(0, countInDoubtBranches());
    }

    /** Both managers log a failed commit, and keep its record. */
    @ParameterizedTest
    @EnumSource
    void cancelledWaitForTheStandbyFailsTheCommit(Manager manager) throws Exception {
        startUnreplicatedBooking(manager, "");
        cancelWaitForTheStandby();
        jvm.readUntil("result ");
        ApplicationFixture.assertContains(
                "its standby may lack", Files.readString(directory.resolve("manager.log")));
    }

    @ParameterizedTest
    @EnumSource
    void bookingWithALocalRoleCommits(Manager manager) throws Exception {
        runStatements("CREATE ROLE tenant IN ROLE pg_write_all_data", "CREATE ROLE application LOGIN IN ROLE tenant");
        assertEquals("ok", runSteps(manager, "begin write-node enlist-database" + buildSqlStep("SET LOCAL ROLE tenant")
                + " insert commit" + buildAssertionStep("role", "none"), "&user=application"));
        assertEquals(List.of(1L, 1L), readCounters());
    }
}
