package io.xalog.client.managers;

import static io.xalog.client.KnownBugs.expectFailure;
import static io.xalog.client.managers.ApplicationFixture.assertContains;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.xalog.client.managers.Booking.Participant;
import jakarta.transaction.Status;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** PostgreSQL's branch ends while the application still uses it. The default manager is Narayana. */
class DatabaseBranchTest extends ParticipantsFixture {
    private static final String ROLLBACK = "jakarta.transaction.RollbackException";
    private static final String AGROAL_RACE_STEPS =
            "write-node create-racing-agroal-pool catch-agroal-error catch-agroal-error rollback";
    /** The second insert is in auto-commit mode, and must not run in the suspended transaction's branch. */
    private static final String DRIVER_STEPS = "write-node borrow-from-driver insert-pooled close-pooled suspend"
            + " borrow-from-driver insert-pooled close-pooled resume rollback";

    private String runSteps(Manager manager, String steps, String urlParameters) throws Exception {
        List<String> arguments =
                List.of(manager.name(), postgres.getJdbcUrl() + urlParameters, node.getEndpoint(), steps);
        return startJvm(DatabaseProcess.class, arguments).readUntil("result ");
    }

    private String runSteps(String steps) throws Exception {
        return runSteps(Manager.NARAYANA, steps, "");
    }

    /** The node's and PostgreSQL's. */
    private List<Long> readCounters() throws Exception {
        return List.of(readCounter(Participant.NODE_0, DatabaseProcess.KEY),
                readCounter(Participant.POSTGRES, DatabaseProcess.KEY));
    }

    @Test
    void statementAfterTheTimeoutRollsBack() throws Exception {
        assertContains(ROLLBACK,
                runSteps("set-short-timeout begin enlist-database write-node wait-for-timeout insert commit"));
        assertEquals(List.of(0L, 0L), readCounters());
    }

    @Test
    void timeoutRollsBackTheTransactionOfAThreadThatHasEnded() throws Exception {
        assertEquals("ok", runSteps("abandon-on-other-thread wait-for-rollback"));
    }

    @Test
    void statementAfterTheTimeoutOfASuspendedTransactionRollsBack() throws Exception {
        assertContains(ROLLBACK, runSteps(
                "set-short-timeout begin enlist-database write-node suspend wait-for-timeout resume insert commit"));
        assertEquals(List.of(0L, 0L), readCounters());
    }

    @ParameterizedTest
    @CsvSource({
        "NARAYANA,begin write-node set-rollback-only try-borrow+insert-pooled+close-pooled",
        "NARAYANA,borrow begin write-node set-rollback-only try-insert-pooled close-pooled",
        "NARAYANA,begin write-node borrow set-rollback-only insert-pooled close-pooled",
        "NARAYANA,begin write-node borrow set-rollback-only insert-pooled-in-retries insert-pooled close-pooled",
        "NARAYANA,set-registry begin write-node set-rollback-only try-borrow+insert-pooled+close-pooled",
        "NARAYANA,set-registry borrow begin write-node set-rollback-only try-insert-pooled try-insert-pooled"
                + " close-pooled",
        "NARAYANA,set-registry begin write-node borrow set-rollback-only insert-pooled close-pooled",
        "NARAYANA,import write-node set-rollback-only try-borrow+insert-pooled+close-pooled",
        "ATOMIKOS,begin write-node set-rollback-only try-borrow+insert-pooled+close-pooled",
        "ATOMIKOS,borrow begin write-node set-rollback-only try-insert-pooled close-pooled"})
    void dbcpCommitsNothingInARollbackOnlyTransaction(Manager manager, String steps) throws Exception {
        String result = runSteps(manager, steps + " rollback assert-pool-idle", "");
        assertEquals(List.of(0L, 0L), readCounters());
        assertEquals("ok", result);
    }

    /** The last insert is in auto-commit mode, while the first transaction's physical connection is in another one. */
    @ParameterizedTest
    @ValueSource(strings = {"set-rollback-only", "set-rollback-only-after-lookup"})
    void heldDbcpConnectionDoesNotKeepTheConnectionOfARollbackOnlyTransaction(String markStep) throws Exception {
        assertEquals("ok", runSteps("borrow begin enlist-other-pooled " + markStep + " try-insert-pooled rollback"
                + " begin enlist-other-pooled suspend insert-pooled resume rollback"));
        assertEquals(List.of(0L, 1L), readCounters());
    }

    @Test
    void dbcpWithARegistryCommitsNothingAfterAConcurrentSetRollbackOnly() throws Exception {
        assertEquals("ok", runSteps("set-registry set-rollback-only-after-lookup borrow begin write-node"
                + " catch-pooled-error try-insert-pooled set-rollback-only try-insert-pooled rollback"));
        assertEquals(List.of(0L, 0L), readCounters());
    }

    @Test
    void knownBugDbcpWithARegistryLeaksAConnectionAfterAConcurrentSetRollbackOnly() throws Exception {
        String activeCount = runSteps(
                "set-registry set-rollback-only-after-lookup begin catch-borrow-error rollback report-active-count");
        expectFailure("dbcp-registry-commits-after-refusal", () -> assertEquals(0, Integer.parseInt(activeCount)));
    }

    @ParameterizedTest
    @CsvSource({
        "ATOMIKOS,borrow begin write-node set-rollback-only-after-lookup try-insert-pooled rollback",
        "NARAYANA,borrow import write-node set-rollback-only-after-lookup try-insert-pooled rollback",
        "NARAYANA,borrow import write-node interpose-retry-insert-pooled interpose-set-rollback-only commit-imported"})
    void knownBugDbcpCommitsAloneUnderAtomikosOrInAnImportedTransaction(Manager manager, String steps)
            throws Exception {
        runSteps(manager, steps, "");
        List<Long> counters = readCounters();
        expectFailure("dbcp-registry-commits-after-refusal", () -> assertEquals(List.of(0L, 0L), counters));
        assertEquals(List.of(0L, 1L), counters);
    }

    @Test
    void agroalCommitsNothingAfterAFailedEnlistment() throws Exception {
        assertEquals("ok", runSteps("begin " + AGROAL_RACE_STEPS));
        assertEquals(List.of(0L, 0L), readCounters());
    }

    @Test
    void knownBugAgroalCommitsAloneAfterAFailedEnlistmentInAnImportedTransaction() throws Exception {
        assertEquals("ok", runSteps("import " + AGROAL_RACE_STEPS));
        List<Long> counters = readCounters();
        expectFailure("agroal-concurrent-rollback-only-commits-row", () -> assertEquals(List.of(0L, 0L), counters));
        assertEquals(List.of(0L, 1L), counters);
    }

    @Test
    void transactionalDriverWithoutAModifierIsRefused() throws Exception {
        assertContains("ModifierFactory.putModifier", runSteps("begin " + DRIVER_STEPS));
        assertEquals(List.of(0L, 0L), readCounters());
    }

    @Test
    void transactionalDriverWithoutAModifierIsRefusedForAnyVendor() throws Exception {
        assertContains("ModifierFactory.putModifier",
                runSteps("begin borrow-opaque-from-driver insert-pooled rollback"));
    }

    @Test
    void transactionalDriverWithAModifierKeepsItsConnection() throws Exception {
        assertEquals("ok", runSteps("register-modifier begin " + DRIVER_STEPS));
        assertEquals(List.of(0L, 1L), readCounters());
    }

    @Test
    void knownBugTransactionalDriverSharesTheConnectionOfAnImportedTransaction() throws Exception {
        assertEquals("ok", runSteps("import " + DRIVER_STEPS));
        List<Long> counters = readCounters();
        expectFailure("transactional-driver-splits-bookings", () -> assertEquals(List.of(0L, 1L), counters));
        assertEquals(List.of(0L, 0L), counters);
    }

    @Test
    void dbcpStatementInAnInterposedSynchronizationRollsBack() throws Exception {
        assertContains(ROLLBACK,
                runSteps("borrow begin write-node interpose-retry-insert-pooled interpose-set-rollback-only commit"));
        assertEquals(List.of(0L, 0L), readCounters());
    }

    @ParameterizedTest
    @ValueSource(strings = {"begin interpose-borrow", "borrow begin", "begin enlist-other-pooled interpose-borrow",
        "set-registry begin interpose-borrow"})
    void dbcpStatementInAnInterposedSynchronizationCommits(String steps) throws Exception {
        assertEquals("ok", runSteps(
                steps + " write-node interpose-insert-pooled interpose-close-pooled commit assert-pool-idle"));
        assertEquals(List.of(1L, 1L), readCounters());
    }

    @ParameterizedTest
    @EnumSource
    void otherCallerGetsRollbackExceptionFromARollbackOnlyTransaction(Manager manager) throws Exception {
        assertContains(ROLLBACK, runSteps(manager, "begin set-rollback-only enlist-database", ""));
    }

    @ParameterizedTest
    @ValueSource(strings = {"try-force-shutdown", "suspend try-force-shutdown resume"})
    void statementAfterAtomikosShutdownDoesNotCommit(String shutdownSteps) throws Exception {
        String result = runSteps(Manager.ATOMIKOS,
                "begin write-node " + shutdownSteps + " borrow-from-atomikos insert-pooled commit", "");
        assertEquals(List.of(0L, 0L), readCounters());
        assertContains("Error in prepare", result);
    }

    @ParameterizedTest
    @ValueSource(strings = {"commit", "rollback", "try-force-shutdown rollback-after-shutdown"})
    void atomikosShutsDownOnceItsTransactionIsComplete(String completionSteps) throws Exception {
        assertEquals("ok", runSteps(
                Manager.ATOMIKOS, "begin write-node " + completionSteps + " force-shutdown assert-uninstalled", ""));
    }

    @ParameterizedTest
    @CsvSource({"begin write-node fail-join rollback,0,0", "begin write-node fail-join commit,1,1",
        "begin fail-join commit,0,1"})
    void branchCompletesOnItsOwnConnectionAfterAFailedJoin(String steps, long nodeCounter, long rowCount)
            throws Exception {
        assertEquals("ok", runSteps(Manager.ATOMIKOS, steps + " assert-no-open-branch", ""));
        assertEquals(List.of(nodeCounter, rowCount), readCounters());
    }

    @ParameterizedTest
    @CsvSource({"rollback,0,0", "commit,1,2"})
    void statementAfterAFailedSuspendStaysInTheTransaction(String completionStep, long nodeCounter, long rowCount)
            throws Exception {
        String result = runSteps(Manager.ATOMIKOS, "begin write-node borrow insert-pooled close-pooled"
                + " catch-suspend-error borrow insert-pooled close-pooled " + completionStep, "");
        assertEquals(List.of(nodeCounter, rowCount), readCounters());
        assertEquals("ok", result);
    }

    @Test
    void failedSuspendOfAnyVendorKeepsEveryBranchActive() throws Exception {
        assertEquals("ok", runSteps(Manager.ATOMIKOS, "begin write-node enlist-suspendable enlist-suspendable"
                + " catch-suspend-error assert-none-suspended borrow insert-pooled close-pooled commit", ""));
        assertEquals(List.of(1L, 1L), readCounters());
    }

    @Test
    void knownBugCommitDuringSetRollbackOnlyKeepsTheThreadInItsTransaction() throws Exception {
        int status =
                Integer.parseInt(runSteps(Manager.ATOMIKOS, "begin write-node commit-during-set-rollback-only", ""));
        expectFailure("atomikos-concurrent-rollback-only-keeps-thread",
                () -> assertEquals(Status.STATUS_NO_TRANSACTION, status));
        assertEquals(Status.STATUS_MARKED_ROLLBACK, status);
        assertEquals(List.of(0L, 0L), readCounters());
    }

    @Test
    void knownBugForcedShutdownDeadlocksWithAFailingCommit() throws Exception {
        String result = runSteps(Manager.ATOMIKOS, "begin write-node force-shutdown-in-failing-commit", "");
        expectFailure("atomikos-forced-shutdown-deadlocks", () -> assertEquals("ended", result));
        assertEquals("deadlocked", result);
    }

    @Test
    void caughtErrorInTheFirstParticipantRollsBackTheNode() throws Exception {
        assertContains(ROLLBACK, runSteps("begin enlist-database insert catch-sql-error write-node commit"));
        assertEquals(List.of(0L, 0L), readCounters());
    }

    @ParameterizedTest
    @CsvSource({
        "NARAYANA,begin write-node enlist-database insert catch-sql-error commit",
        "NARAYANA,begin write-node enlist-wrapped-database insert catch-sql-error commit",
        "NARAYANA,begin write-node enlist-database insert catch-sql-error-in-last-synchronization commit",
        "NARAYANA,begin write-node enlist-held-database insert catch-sql-error commit",
        "NARAYANA,begin enlist-database insert catch-sql-error commit",
        "ATOMIKOS,begin enlist-database insert catch-sql-error commit",
        "NARAYANA,begin enlist-opaque-database insert catch-sql-error write-node commit",
        "NARAYANA,disable-wrapper-recover begin enlist-opaque-database insert catch-sql-error write-node commit",
        "NARAYANA,begin write-node enlist-opaque-database insert catch-sql-error commit",
        "NARAYANA,begin enlist-opaque-database insert catch-sql-error commit",
        "ATOMIKOS,begin write-node enlist-database insert catch-sql-error commit",
        "ATOMIKOS,begin enlist-database insert catch-sql-error write-node commit"})
    void caughtErrorRollsBackTheBooking(Manager manager, String steps) throws Exception {
        String result = runSteps(manager, steps, "");
        assertEquals(List.of(0L, 0L), readCounters());
        assertContains(ROLLBACK, result);
    }

    @Test
    void abortedBranchOfAnotherTransactionDoesNotRollBackTheBooking() throws Exception {
        assertEquals("ok", runSteps("begin write-node enlist-database-beside-aborted-branch insert commit"));
        assertEquals(List.of(1L, 1L), readCounters());
    }

    @ParameterizedTest
    @EnumSource
    void databaseAloneCommits(Manager manager) throws Exception {
        assertEquals("ok", runSteps(manager, "begin enlist-database insert commit", ""));
        assertEquals(List.of(0L, 1L), readCounters());
    }

    @ParameterizedTest
    @CsvSource({"NARAYANA,import", "ATOMIKOS,import-into-atomikos"})
    void caughtErrorFailsTheOnePhaseCommitOfAnImportedTransaction(Manager manager, String importStep) throws Exception {
        String steps = importStep + " enlist-database insert catch-sql-error commit-imported";
        assertContains("RollbackException", runSteps(manager, steps, ""));
        assertEquals(List.of(0L, 0L), readCounters());
    }

    @ParameterizedTest
    @CsvSource({"NARAYANA,import", "ATOMIKOS,import-into-atomikos"})
    void importedTransactionCommitsInOnePhase(Manager manager, String importStep) throws Exception {
        assertEquals("ok", runSteps(manager, importStep + " enlist-database insert commit-imported", ""));
        assertEquals(List.of(0L, 1L), readCounters());
    }

    @ParameterizedTest
    @ValueSource(strings = {"begin", "disable-wrapper-recover begin"})
    void bookingBehindAnOpaqueWrapperCommits(String steps) throws Exception {
        assertEquals("ok", runSteps(steps + " write-node enlist-opaque-database insert commit"));
        assertEquals(List.of(1L, 1L), readCounters());
    }

    @ParameterizedTest
    @CsvSource({"ATOMIKOS,begin", "NARAYANA,disable-wrapper-recover begin"})
    void knownBugCaughtErrorBehindAnOpaqueWrapperSplitsTheBooking(Manager manager, String steps) throws Exception {
        runSteps(manager, steps + " write-node enlist-opaque-database insert catch-sql-error commit", "");
        List<Long> counters = readCounters();
        expectFailure("opaque-wrapper-hides-aborted-branch", () -> assertEquals(List.of(0L, 0L), counters));
        assertEquals(List.of(1L, 0L), counters);
    }

    /** The JVM keeps running, because its exit would release the lock. */
    @Test
    void knownBugAbandonedSuspendedTransactionOutlastsItsTimeout() throws Exception {
        int status = Integer.parseInt(runSteps(
                "set-short-timeout begin enlist-database insert suspend wait-for-timeout report-status-and-wait"));
        long lockCount = queryCount("pg_locks JOIN pg_stat_activity USING (pid)"
                + " WHERE relation = 'increments'::regclass AND state = 'idle in transaction'");
        expectFailure("abandoned-suspended-transaction-keeps-connection", () -> assertEquals(0, lockCount));
        assertEquals(Status.STATUS_ACTIVE, status);
        assertEquals(List.of(0L, 0L), readCounters());
    }

    @ParameterizedTest
    @EnumSource
    void caughtErrorWithAutosaveCommitsBothParticipants(Manager manager) throws Exception {
        assertEquals("ok", runSteps(
                manager, "begin write-node enlist-database insert catch-sql-error commit", "&autosave=always"));
        assertEquals(List.of(1L, 1L), readCounters());
    }
}
