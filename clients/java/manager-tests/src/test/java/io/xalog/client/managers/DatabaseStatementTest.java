package io.xalog.client.managers;

import static io.xalog.client.KnownBugs.expectFailure;
import static io.xalog.client.managers.ApplicationFixture.assertContains;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.xalog.testing.PostgresServer;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A statement or a lost connection ends PostgreSQL's transaction without the manager's knowledge. */
class DatabaseStatementTest extends DatabaseFixture {
    private static final String ENDED_BRANCH_TEXT = "an SQL COMMIT or ROLLBACK";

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
        assertContains(ROLLBACK, result);
        assertContains(ENDED_BRANCH_TEXT, result);
    }

    @ParameterizedTest
    @CsvSource({"NARAYANA,create-agroal-pool begin write-node borrow-from-agroal insert sql:COMMIT",
        "ATOMIKOS,begin write-node borrow-from-atomikos insert sql:COMMIT",
        "ATOMIKOS,begin write-node borrow-from-atomikos insert sql:ROLLBACK~AND~CHAIN"})
    void knownBugTransactionControlStatementSplitsTheBooking(Manager manager, String steps) throws Exception {
        runSteps(manager, steps + " commit", "");
        List<Long> counters = readCounters();
        expectFailure("sql-commit-commits-database-half", () -> assertEquals(counters.get(0), counters.get(1)));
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
