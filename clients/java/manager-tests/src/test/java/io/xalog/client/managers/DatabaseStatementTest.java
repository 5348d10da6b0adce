package io.xalog.client.managers;

import static io.xalog.client.KnownBugs.expectFailure;
import static io.xalog.client.managers.ApplicationFixture.assertContains;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.xalog.testing.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A statement or a lost connection ends PostgreSQL's transaction without the manager's knowledge. */
class DatabaseStatementTest extends DatabaseFixture {
    private static final String ENDED_BRANCH_TEXT = "an SQL COMMIT or ROLLBACK";
    /** The bracket precedes the outermost exception. */
    private static final String MIXED_OUTCOME = "[jakarta.transaction.HeuristicMixedException";

    @ParameterizedTest
    @CsvSource({"NARAYANA,begin write-node enlist-database insert sql:ROLLBACK",
        "NARAYANA,begin write-node enlist-database insert sql:ROLLBACK~AND~CHAIN insert",
        "NARAYANA,create-agroal-pool begin write-node borrow-from-agroal insert sql:ROLLBACK insert",
        "NARAYANA,create-agroal-pool begin borrow-from-agroal sql:COMMIT insert write-node",
        "ATOMIKOS,begin write-node borrow-from-atomikos insert sql:ROLLBACK",
        "ATOMIKOS,begin enlist-database insert sql:ROLLBACK write-node"})
    void statementThatEndsTheBranchRollsBackTheBooking(Manager manager, String steps) throws Exception {
        String result = runSteps(manager, steps + " commit", "");
        assertEquals(List.of(0L, 0L), readCounters());
        assertContains(MIXED_OUTCOME, result);
        assertContains(ENDED_BRANCH_TEXT, result);
    }

    @ParameterizedTest
    @CsvSource({"NARAYANA,create-agroal-pool begin write-node borrow-from-agroal insert sql:COMMIT",
        "NARAYANA,create-agroal-pool begin write-node borrow-from-agroal insert sql:END insert set-rollback-only",
        "ATOMIKOS,begin write-node borrow-from-atomikos insert sql:COMMIT",
        "ATOMIKOS,begin write-node borrow-from-atomikos insert sql:END set-rollback-only"})
    void commitAfterACommitStatementReportsAMixedOutcome(Manager manager, String steps) throws Exception {
        String result = runSteps(manager, steps + " commit", "");
        assertContains(MIXED_OUTCOME, result);
        assertContains(ENDED_BRANCH_TEXT, result);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', value = {"NARAYANA;create-agroal-pool retry:write-node,borrow-from-agroal;COMMIT",
        "NARAYANA;create-agroal-pool retry:write-node,borrow-from-agroal;COMMIT~AND~CHAIN",
        "ATOMIKOS;borrow-from-atomikos close-connection retry:write-node,borrow-again-from-atomikos;COMMIT"})
    void bookingWithACommitStatementIsNotRetried(Manager manager, String steps, String sql) throws Exception {
        assertContains("XalogException", runSteps(manager, steps + ",insert,sql:" + sql + ",close-connection", ""));
        assertEquals(1, readCounters().get(1));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', value = {"NARAYANA;create-agroal-pool retry:write-node,borrow-from-agroal",
        "ATOMIKOS;borrow-from-atomikos close-connection retry:write-node,borrow-again-from-atomikos"})
    void bookingWithoutACommitStatementIsRetried(Manager manager, String steps) throws Exception {
        assertEquals("ok", runSteps(manager, steps + ",insert,close-connection", ""));
        assertEquals(List.of(1L, 1L), readCounters());
    }

    @Test
    void knownBugDisconnectionIsAMixedOutcomeUnderAtomikos() throws Exception {
        String result = runSteps(
                Manager.ATOMIKOS, "begin write-node borrow-from-atomikos disconnect catch-insert-error commit", "");
        assertEquals(List.of(0L, 0L), readCounters());
        expectFailure("atomikos-reports-disconnection-as-mixed", () -> assertContains("[" + ROLLBACK, result));
    }

    @Test
    void knownBugShortRunLeavesTheDatabaseOrphan() throws Exception {
        // The default of 20 s exceeds a short run too, except on a loaded machine.
        jvmOptions.add("-Dtest.orphanSafetyIntervalMillis=600000");
        assertEquals("crashed",
                runSteps("create-agroal-pool begin write-node borrow-from-agroal insert crash-in-prepare commit"));
        assertEquals(1, queryCount("pg_prepared_xacts"));
        assertEquals("ok", runSteps("create-agroal-pool close-pool finish-first-scan"));
        long preparedCount = queryCount("pg_prepared_xacts");
        expectFailure("short-run-leaves-database-orphan", () -> assertEquals(0, preparedCount));
    }

    @ParameterizedTest
    @CsvSource({"NARAYANA,create-agroal-pool begin write-node borrow-from-agroal insert sql:COMMIT",
        "ATOMIKOS,begin write-node borrow-from-atomikos insert sql:COMMIT",
        "ATOMIKOS,begin write-node borrow-from-atomikos insert sql:ROLLBACK~AND~CHAIN"})
    void transactionControlStatementSplitsTheBookingAsDocumented(Manager manager, String steps) throws Exception {
        runSteps(manager, steps + " commit", "");
        assertEquals(steps.endsWith("COMMIT") ? List.of(0L, 1L) : List.of(1L, 0L), readCounters());
    }

    @ParameterizedTest
    @CsvSource({"NARAYANA,create-agroal-pool begin borrow-from-agroal,",
        "NARAYANA,create-agroal-pool begin borrow-from-agroal,&autosave=always",
        "ATOMIKOS,begin borrow-from-atomikos,"})
    void isolationLevelAndSavepointsKeepTheBranch(Manager manager, String steps, String urlParameters)
            throws Exception {
        assertEquals("ok", runSteps(manager, steps + " sql:SET~TRANSACTION~ISOLATION~LEVEL~SERIALIZABLE write-node"
                + " insert sql:SAVEPOINT~first insert catch-sql-error sql:ROLLBACK~TO~first commit",
                urlParameters == null ? "" : urlParameters));
        assertEquals(List.of(1L, 1L), readCounters());
    }

    /** The module's pom.xml copies the newest version that is refused, and the oldest that is accepted. */
    private void selectDriver(String version) {
        precedingJar = Path.of("target/postgresql-" + version + ".jar").toAbsolutePath();
        assertTrue(Files.exists(precedingJar), precedingJar + " is missing");
    }

    @ParameterizedTest
    @CsvSource({"NARAYANA,create-agroal-pool begin write-node borrow-from-agroal",
        "ATOMIKOS,begin write-node borrow-from-atomikos"})
    void driverThatHidesARollbackStatementIsRefused(Manager manager, String steps) throws Exception {
        selectDriver("42.7.12");
        String result = runSteps(manager, steps + " insert commit", "");
        assertContains("use pgjdbc 42.7.13 or newer (in Spring Boot, set the build property postgresql.v", result);
        assertEquals(List.of(0L, 0L), readCounters());
        assertEquals(0, countInDoubtBranches());

        selectDriver("42.7.13");
        assertContains(ENDED_BRANCH_TEXT, runSteps(manager, steps + " insert sql:ROLLBACK commit", ""));
        assertEquals(List.of(0L, 0L), readCounters());
    }

    @Test
    void transactionWithoutXalogMayUseAnOldDriver() throws Exception {
        selectDriver("42.7.12");
        assertEquals("ok", runSteps("create-agroal-pool begin borrow-from-agroal insert commit"));
        assertEquals(List.of(0L, 1L), readCounters());
    }

    @Test
    void transactionWithoutXalogMayContainACommitStatement() throws Exception {
        assertEquals("ok", runSteps("create-agroal-pool begin borrow-from-agroal insert sql:COMMIT insert commit"));
        assertEquals(List.of(0L, 2L), readCounters());
    }

    @ParameterizedTest
    @CsvSource({"NARAYANA,create-agroal-pool begin write-node borrow-from-agroal",
        "NARAYANA,begin write-node enlist-database", "ATOMIKOS,begin write-node borrow-from-atomikos"})
    void caughtDisconnectionAtTheFirstStatementRollsBackTheBooking(Manager manager, String steps) throws Exception {
        String result = runSteps(manager, steps + " disconnect catch-insert-error commit", "");
        assertEquals(List.of(0L, 0L), readCounters());
        assertContains("Exception", result);
    }

    @ParameterizedTest
    @EnumSource
    void disabledPreparedTransactionsRollBackTheBooking(Manager manager) throws Exception {
        PostgresServer server =
                closeAfterTest(new PostgresServer(directory.resolve("default"), "max_prepared_transactions=0"));
        jvm = startJvm(DatabaseProcess.class, List.of(
                manager.name(), server.getJdbcUrl(), node.getEndpoint(), "begin write-node enlist-database commit"));
        String result = jvm.readUntil("result ");
        assertContains(ROLLBACK, result);
        assertContains("max_prepared_transactions", result + Files.readString(directory.resolve("manager.log")));
        assertEquals(List.of(0L, 0L), readCounters());
    }
}
