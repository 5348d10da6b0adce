package io.xalog.client.managers;

import static io.xalog.client.KnownBugs.expectFailure;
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
    private static final String LOCAL_PREPARE_STEP = buildSqlStep("SET LOCAL synchronous_commit = local");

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
                + LOCAL_PREPARE_STEP + " commit" + lastSteps);
    }

    private void startSteps(Manager manager, String steps) throws Exception {
        jvm = startJvm(
                DatabaseProcess.class, List.of(manager.name(), postgres.getJdbcUrl(), node.getEndpoint(), steps));
    }

    /**
     * Returns the URL's parameters. As behind a pooler, the backend's process ID differs from that of the login. Any
     * change to a setting by set_config fails.
     */
    private String simulatePooler() throws SQLException {
        runStatements("CREATE ROLE tenant IN ROLE pg_write_all_data", "CREATE ROLE application LOGIN IN ROLE tenant",
                "CREATE FUNCTION public.pg_backend_pid() RETURNS int LANGUAGE sql AS 'SELECT 0'",
                "CREATE FUNCTION public.set_config(text, text, bool) RETURNS text LANGUAGE plpgsql"
                        + " AS 'BEGIN RAISE division_by_zero; END'",
                "ALTER ROLE application SET search_path = public, pg_catalog",
                "ALTER ROLE application SET statement_timeout = '1min'");
        return "&user=application";
    }

    private void assertRefused(Manager manager, String step, String urlParameters, String expectedText)
            throws Exception {
        String result = runSteps(manager, "begin write-node enlist-database" + step + " insert commit", urlParameters);
        ApplicationFixture.assertContains(ROLLBACK, result);
        ApplicationFixture.assertContains(expectedText, result);
        assertEquals(List.of(0L, 0L), readCounters());
        assertEquals(0, countInDoubtBranches());
    }

    @ParameterizedTest
    @EnumSource
    void commitBehindAPoolerChangesNoSetting(Manager manager) throws Exception {
        assertEquals("ok", runSteps(manager, "begin write-node enlist-database insert commit", simulatePooler()));
        assertEquals(0, countInDoubtBranches());
        assertEquals(List.of(1L, 1L), readCounters());
    }

    @ParameterizedTest
    @EnumSource
    void localRoleBehindAPoolerIsRefused(Manager manager) throws Exception {
        assertRefused(manager, buildSqlStep("SET LOCAL ROLE tenant"), simulatePooler(), "SET ROLE behind");
    }

    @ParameterizedTest
    @EnumSource
    void knownBugDefaultRoleBehindAPoolerIsRefused(Manager manager) throws Exception {
        String urlParameters = simulatePooler();
        runStatements("ALTER ROLE application SET role = tenant");
        String result = runSteps(manager, "begin write-node enlist-database insert commit", urlParameters);
        expectFailure("default-role-behind-pooler-is-refused", () -> assertEquals("ok", result));
        ApplicationFixture.assertContains("SET ROLE behind", result);
        assertEquals(List.of(0L, 0L), readCounters());
    }

    @ParameterizedTest
    @EnumSource
    void directConnectionNeedsNoRightToReadTheRoleCatalog(Manager manager) throws Exception {
        runStatements("CREATE ROLE application LOGIN IN ROLE pg_write_all_data",
                "REVOKE SELECT ON pg_catalog.pg_roles, pg_catalog.pg_settings FROM public");
        String result = runSteps(manager, "begin write-node enlist-database insert commit", "&user=application");
        assertEquals("ok", result);
        assertEquals(List.of(1L, 1L), readCounters());
    }

    @ParameterizedTest
    @EnumSource
    void statementTimeoutBehindAPoolerIsRefusedBesideAStandby(Manager manager) throws Exception {
        String urlParameters = simulatePooler();
        setStandbyNames("absent");
        assertRefused(manager, buildSqlStep("SET LOCAL statement_timeout = 0") + LOCAL_PREPARE_STEP, urlParameters,
                "statement_timeout behind");
    }

    @ParameterizedTest
    @EnumSource
    void hiddenWarningsAreRefusedBesideAStandby(Manager manager) throws Exception {
        setStandbyNames("absent");
        assertRefused(manager, buildSqlStep("SET client_min_messages = error") + LOCAL_PREPARE_STEP, "",
                "client_min_messages");
    }

    /** A value with the source "session" would ignore a reload of the server's configuration. */
    @ParameterizedTest
    @EnumSource
    void commitKeepsTheSourceOfStatementTimeout(Manager manager) throws Exception {
        runStatements("ALTER DATABASE postgres SET statement_timeout = '1min'");
        assertEquals("ok", runSteps(manager, "begin write-node enlist-database insert commit" + buildSqlStep(
                "SELECT 1 / count(*) FROM pg_settings WHERE name = 'statement_timeout' AND source = 'database'"), ""));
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
