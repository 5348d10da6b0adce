package io.xalog.client.managers;

import static io.xalog.client.managers.ApplicationFixture.assertContains;
import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import jakarta.transaction.Status;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import javax.transaction.xa.XAResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Beside xalog, a resource is known to be safe, or the transaction fails before any vote. */
class ResourceSafetyTest extends DatabaseFixture {
    private static final String REFUSAL = "xalog does not support ";

    private void assertNothingRemains() throws Exception {
        assertEquals(List.of(0L, 0L), readCounters());
        assertEquals(0, queryCount("pg_prepared_xacts"));
    }

    @ParameterizedTest
    @CsvSource({
        "NARAYANA,begin write-node enlist-opaque-wrapper insert catch-sql-error commit,ForwardingResource",
        "NARAYANA,begin enlist-opaque-wrapper insert catch-sql-error write-node commit,ForwardingResource",
        "ATOMIKOS,begin write-node enlist-opaque-wrapper insert catch-sql-error commit,ForwardingResource",
        "NARAYANA,use-other-driver create-agroal-pool begin write-node borrow-from-agroal insert commit,OtherConn",
        "NARAYANA,use-other-driver create-agroal-pool begin borrow-from-agroal insert write-node commit,OtherConn",
        "ATOMIKOS,use-other-driver begin write-node borrow-from-atomikos insert commit,OtherConn",
        "NARAYANA,use-plain-driver create-agroal-pool begin write-node borrow-from-agroal insert commit,LocalXAR",
        "NARAYANA,add-pool-listener begin write-node enlist-database insert commit,jdk.proxy",
        "ATOMIKOS,add-pool-listener begin write-node enlist-database insert commit,jdk.proxy"})
    void unknownResourceIsRefused(Manager manager, String steps, String className) throws Exception {
        String result = runSteps(manager, steps, "");
        assertNothingRemains();
        assertContains(REFUSAL, result);
        assertContains(className, result);
        assertContains("xalog.trustedResources", result);
    }

    @Test
    void caughtRefusalRollsBackAndLeavesThePoolUsable() throws Exception {
        assertEquals("ok", runSteps("use-other-driver create-agroal-pool begin write-node catch-borrow-error"
                + " catch-borrow-error catch-rollback begin borrow-from-agroal insert commit"));
        assertEquals(List.of(0L, 1L), readCounters());
    }

    @ParameterizedTest
    @CsvSource({
        "NARAYANA,begin write-node enlist-wrapped-database insert commit,1",
        "ATOMIKOS,begin write-node enlist-wrapped-database insert commit,1",
        "NARAYANA,begin enlist-opaque-wrapper insert commit,0",
        "ATOMIKOS,begin enlist-opaque-wrapper insert commit,0",
        "NARAYANA,trust-classes begin write-node enlist-opaque-wrapper insert commit,1",
        "NARAYANA,trust-classes use-other-driver create-agroal-pool begin write-node borrow-from-agroal insert"
                + " commit,1",
        "ATOMIKOS,trust-classes use-other-driver begin write-node borrow-from-atomikos insert commit,1"})
    void readableTrustedOrSeparateResourceCommits(Manager manager, String steps, long nodeCounter) throws Exception {
        assertEquals("ok", runSteps(manager, steps, ""));
        assertEquals(List.of(nodeCounter, 1L), readCounters());
    }

    @Test
    void timeoutClosesThePooledConnectionOfAnotherDatabase() throws Exception {
        assertEquals("ok", runSteps("trust-classes use-other-driver create-agroal-pool set-short-timeout begin"
                + " write-node borrow-from-agroal insert bypass-pool wait-for-rollback catch-insert-error"));
        assertNothingRemains();
    }

    @ParameterizedTest
    @CsvSource({
        "NARAYANA,create-agroal-pool begin write-node borrow-from-agroal insert commit",
        "NARAYANA,begin enlist-database insert write-node commit",
        "ATOMIKOS,begin write-node borrow-from-atomikos insert commit",
        "ATOMIKOS,begin enlist-database insert write-node commit"})
    void readOnlyConnectionIsRefused(Manager manager, String steps) throws Exception {
        String result = runSteps(manager, steps, "&readOnly=true&readOnlyMode=ignore");
        assertNothingRemains();
        assertContains(REFUSAL + "a read-only PostgreSQL connection", result);
    }

    @Test
    void poolWithoutRecoveryIsRefused() throws Exception {
        assertContains(REFUSAL + "a pool with recoveryEnable(false)",
                runSteps("disable-recovery create-agroal-pool begin write-node borrow-from-agroal insert commit"));
        assertNothingRemains();
    }

    @ParameterizedTest
    @CsvSource({
        "import write-node borrow-from-driver insert commit-imported,TransactionalDriver",
        "import write-node enlist-database insert commit-imported,JDBC in an imported",
        "import enlist-database insert write-node commit-imported,JDBC in an imported",
        "create-agroal-pool import write-node borrow-from-agroal insert commit-imported,JDBC in an imported"})
    void databaseBesideXalogInAnImportedTransactionIsRefused(String steps, String product) throws Exception {
        assertContains(REFUSAL + product, runSteps(steps));
        assertNothingRemains();
    }

    @Test
    void caughtRefusalRollsAnImportedTransactionBack() throws Exception {
        assertContains(ROLLBACK, runSteps("create-agroal-pool import write-node catch-borrow-error commit-imported"));
        assertNothingRemains();
    }

    @Test
    void refusedPoolCommitsNoStatementOfAnImportedTransaction() throws Exception {
        String result = runSteps("import write-node set-rollback-only borrow-from-dbcp insert rollback");
        assertNothingRemains();
        assertContains(REFUSAL, result);
    }

    @ParameterizedTest
    @EnumSource
    void transactionRollsBackIfAFactoryOfHibernateClosesDuringIt(Manager manager) throws Exception {
        String result = runSteps(manager, "open-factory begin write-node close-factory commit", "");
        assertNothingRemains();
        assertContains("an EntityManagerFactory of Hibernate has closed", result);
        assertEquals("ok", runSteps(manager, "open-factory close-factory begin write-node commit", ""));
    }

    @Test
    void branchCompletesOnItsOwnConnectionAfterAFailedJoinWithoutALookup() throws Exception {
        assertEquals("ok", runSteps(Manager.ATOMIKOS,
                "begin write-node fail-direct-join rollback assert-no-open-branch", ""));
        assertNothingRemains();
    }

    @Test
    void importedBranchCommitsOnItsOwnConnectionAfterAFailedJoin() throws Exception {
        assertEquals("ok", runSteps(Manager.ATOMIKOS,
                "import-into-atomikos fail-join commit-imported assert-no-open-branch", ""));
        assertEquals(List.of(0L, 1L), readCounters());
    }

    @ParameterizedTest
    @CsvSource({"commit-by-hand,1", "roll-back-by-hand,0"})
    void firstBranchThatAnOperatorHasDecidedIsNotReportedAsRolledBack(String step, long rowCount) throws Exception {
        String result = runSteps("begin print-completion enlist-database insert " + step + " write-node commit");
        assertEquals(Integer.toString(Status.STATUS_UNKNOWN), result);
        assertContains("[jakarta.transaction.HeuristicMixedException", jvm.readUntil("result "));
        assertEquals(List.of(0L, rowCount), readCounters());
    }

    @Test
    void poolClosesOnlyAfterItsRunningCommit() throws Exception {
        assertEquals("ok", runSteps("create-agroal-pool begin write-node close-pool-in-commit borrow-from-agroal"
                + " insert commit wait-for-pool-close"));
        assertEquals(List.of(1L, 1L), readCounters());
    }

    @Test
    void commitThatStartsAfterThePoolsCloseRollsBack() throws Exception {
        assertContains("pool is closing",
                runSteps("create-agroal-pool begin write-node borrow-from-agroal insert close-pool commit"));
        assertNothingRemains();
    }

    @Test
    void poolClosesOnlyAfterItsFirstRecoveryScan() throws Exception {
        crashBetweenCommits();
        assertEquals("ok", runSteps("create-agroal-pool close-pool"));
        assertEquals(List.of(1L, 1L), readCounters());
    }

    @Test
    void firstRecoveryScanCommitsWithoutAutoCommit() throws Exception {
        crashBetweenCommits();
        assertEquals("ok", runSteps("disable-auto-commit create-agroal-pool close-pool"));
        assertEquals(0, queryCount("pg_prepared_xacts"));
        assertEquals(List.of(1L, 1L), readCounters());
    }

    @Test
    void recoveryCommitsAfterAnInitialSqlWithoutAutoCommit() throws Exception {
        crashBetweenCommits();
        assertEquals("ok", runSteps("disable-auto-commit set-lock-timeout create-agroal-pool close-pool"));
        assertEquals(List.of(1L, 1L), readCounters());
    }

    @Test
    void recoveryCommitsWithTheRoleThatOwnsTheBranch() throws Exception {
        assertEquals("crashed", runSteps("create-roles use-writer-role create-agroal-pool begin write-node"
                + " crash-in-commit borrow-from-agroal insert commit"));
        assertEquals(1, queryCount("pg_prepared_xacts WHERE owner = 'writer'"));
        assertEquals("ok", runSteps("use-batch-role create-agroal-pool close-pool"));
        assertEquals(List.of(1L, 1L), readCounters());
    }

    @Test
    void recoveryContinuesAfterALoginThatNeverEnds() throws Exception {
        crashBetweenCommits();
        runSteps("block-first-login create-agroal-pool begin report-status-and-wait");
        waitUntil("recovery commits the branch", () -> readCounters().equals(List.of(1L, 1L)));
    }

    @Test
    void recoveryNeedsNoConnectionOfThePool() throws Exception {
        crashBetweenCommits();
        runSteps("use-one-connection create-agroal-pool borrow-from-agroal begin report-status-and-wait");
        waitUntil("recovery commits the branch", () -> readCounters().equals(List.of(1L, 1L)));
    }

    @Test
    void commitEndsAlthoughPostgresIsSilent() throws Exception {
        assertEquals(Integer.toString(Status.STATUS_COMMITTED), runSteps("create-agroal-pool begin write-node"
                + " borrow-from-agroal insert commit-with-paused-backend report-status-and-wait"));
        waitUntil("the branch commits", () -> readCounters().equals(List.of(1L, 1L)));
    }

    @Test
    void borrowEndsAlthoughTheIdleConnectionIsSilent() throws Exception {
        assertEquals("ok", runSteps("use-one-connection create-agroal-pool borrow-with-paused-backend"
                + " begin write-node borrow-from-agroal insert commit"));
        assertEquals(List.of(1L, 1L), readCounters());
    }

    @Test
    void atomikosKeepsAnOperatorsRollbackThatContradictsItsLoggedCommit() throws Exception {
        assertEquals("crashed",
                runSteps(Manager.ATOMIKOS, "begin crash-in-commit write-node enlist-database insert commit", ""));
        XAResource resource = clients.get(0).createSession().getXAResource();
        node.decideHeuristically("rollback", recoverXids(resource).get(0).toString());
        runSteps(Manager.ATOMIKOS, "begin report-status-and-wait", "");
        waitUntil("the branch is forgotten, or reported twice", () -> recoverXids(resource).isEmpty()
                || Files.readString(directory.resolve("manager.log")).split("contradicts the logged").length > 2);
        assertEquals(1, recoverXids(resource).size());
    }

    @Test
    void timeoutOfXaCallsDoesNotApplyToStatements() throws Exception {
        assertEquals("20000", runSteps("use-one-connection create-agroal-pool begin write-node borrow-from-agroal"
                + " insert interpose-assert-no-network-timeout print-timeout-in-prepare commit"
                + " borrow-from-agroal assert-no-network-timeout"));
        assertEquals("ok", jvm.readUntil("result "));
    }

    @ParameterizedTest
    @EnumSource
    void xaCallOutsideAgroalHasATimeout(Manager manager) throws Exception {
        String timeoutMillis =
                runSteps(manager, "begin write-node enlist-database insert print-timeout-in-prepare commit", "");
        assertEquals("ok", jvm.readUntil("result "));
        assertEquals("20000", timeoutMillis);
    }

    @ParameterizedTest
    @EnumSource
    void statementAfterACommitOutsideAgroalHasNoTimeout(Manager manager) throws Exception {
        assertEquals("ok",
                runSteps(manager, "begin write-node enlist-database insert commit assert-no-network-timeout", ""));
    }

    @Test
    void scanOfAtomikosHasATimeout() throws Exception {
        assertEquals("20000", runSteps(Manager.ATOMIKOS, "wait-for-scan", ""));
    }

    @Test
    void atomikosRollsBackAPrepareThatEndsAfterItsTimeout() throws Exception {
        jvmOptions.add("-Dtest.maxTimeoutMillis=3600000");
        try (Connection lockHolder = DriverManager.getConnection(postgres.getJdbcUrl())) {
            lockHolder.createStatement().execute("""
                    CREATE FUNCTION wait_for_lock() RETURNS trigger LANGUAGE plpgsql
                        AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NULL; END';
                    CREATE CONSTRAINT TRIGGER wait_for_lock AFTER INSERT ON increments INITIALLY DEFERRED
                        FOR EACH ROW EXECUTE FUNCTION wait_for_lock();
                    SELECT pg_advisory_lock(1)""");
            String status = runSteps(Manager.ATOMIKOS, "begin write-node borrow-from-atomikos insert"
                    + " commit-with-network-timeout report-status-and-wait", "");
            assertTrue(status.matches("\\d+"), status);
            waitUntil("the prepare is blocked", () -> queryCount("pg_locks WHERE NOT granted") == 1);
        }
        waitUntil("the prepare has ended",
                () -> queryCount("pg_stat_activity WHERE query LIKE 'PREPARE TRANSACTION%'") == 0);
        waitUntil("the branch is rolled back", () -> queryCount("pg_prepared_xacts") == 0);
        assertNothingRemains();
    }

    @Test
    void commitThatAtomikosRepeatsHasATimeout() throws Exception {
        jvmOptions.add("-Dtest.maxTimeoutMillis=3600000");
        String timeoutMillis = runSteps(Manager.ATOMIKOS,
                "begin write-node enlist-failing-commit insert commit-with-any-hazard wait-for-input", "");
        assertEquals("20000", timeoutMillis);
    }

    @Test
    void silentRegisteredResourceDoesNotBlockTheRecoveryOfAnother() throws Exception {
        crashBetweenCommits();
        try (Connection lockHolder = DriverManager.getConnection(postgres.getJdbcUrl())) {
            lockHolder.createStatement().execute("SELECT pg_advisory_lock(1)");
            runSteps("register-blocked-resource begin report-status-and-wait");
            waitUntil("the scan is blocked", () -> queryCount("pg_locks WHERE NOT granted") == 1);
            waitUntil("recovery commits the branch", () -> readCounters().equals(List.of(1L, 1L)));
        }
    }

    @Test
    void registeredResourceCommitsAfterItsScanHasOpenedATransaction() throws Exception {
        crashBetweenCommits();
        runSteps("register-without-auto-commit begin report-status-and-wait");
        waitUntil("recovery commits the branch", () -> readCounters().equals(List.of(1L, 1L)));
    }

    @Test
    void atomikosDeliversLoggedCommitsBeforeItsFirstScan() throws Exception {
        jvmOptions.add("-Dtest.recoveryDelayMillis=3600000");
        assertEquals("crashed",
                runSteps(Manager.ATOMIKOS, "begin write-node crash-in-commit enlist-database insert commit", ""));
        assertEquals(1, queryCount("pg_prepared_xacts"));
        runSteps(Manager.ATOMIKOS, "begin report-status-and-wait", "");
        waitUntil("the branch is committed", () -> queryCount("pg_prepared_xacts") == 0);
        assertEquals(List.of(1L, 1L), readCounters());
    }

    /** Only the periodic scan recovers a database that registers after init(). */
    @Test
    void atomikosRecoversADatabaseAfterAnUnavailableOne() throws Exception {
        assertEquals("crashed",
                runSteps(Manager.ATOMIKOS, "begin write-node crash-in-commit enlist-database insert commit", ""));
        assertEquals(1, queryCount("pg_prepared_xacts"));
        runSteps(Manager.ATOMIKOS, "register-databases begin report-status-and-wait", "");
        waitUntil("the branch is committed", () -> queryCount("pg_prepared_xacts") == 0);
        assertEquals(List.of(1L, 1L), readCounters());
    }

    @Test
    void recoverySurvivesTheLossOfAllConnections() throws Exception {
        runSteps("create-agroal-pool fill-pool begin write-node disconnect-in-commit borrow-from-agroal insert"
                + " commit-with-any-hazard report-status-and-wait");
        waitUntil("recovery commits the branch", () -> readCounters().equals(List.of(1L, 1L)));
    }

    @ParameterizedTest
    @EnumSource
    void commitThatOnlyTheOldPrimaryHasIsRepeatedAfterAFailover(Manager manager) throws Exception {
        runSteps(manager, "begin write-node enlist-unreplicated insert commit-with-any-hazard report-status-and-wait",
                "");
        waitUntil("recovery decides the branch", () -> queryCount("pg_prepared_xacts") == 0);
        assertEquals(List.of(1L, 1L), readCounters());
    }

    @Test
    void atomikosKeepsACommitThatItsTimerRepeatsBeforeTheFailureIsReported() throws Exception {
        runSteps(Manager.ATOMIKOS, "begin write-node enlist-unreplicated insert delay-hazard commit-with-any-hazard"
                + " report-status-and-wait", "");
        waitUntil("recovery decides the branch", () -> queryCount("pg_prepared_xacts") == 0);
        assertEquals(List.of(1L, 1L), readCounters());
    }

    private void crashBetweenCommits() throws Exception {
        assertEquals("crashed",
                runSteps("create-agroal-pool begin write-node crash-in-commit borrow-from-agroal insert commit"));
        assertEquals(1, queryCount("pg_prepared_xacts"));
    }
}
