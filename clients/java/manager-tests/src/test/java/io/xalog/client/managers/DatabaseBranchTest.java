package io.xalog.client.managers;

import static io.xalog.client.KnownBugs.expectFailure;
import static io.xalog.client.managers.ApplicationFixture.assertContains;
import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import jakarta.transaction.Status;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** PostgreSQL's branch ends while the application still uses it. The default manager is Narayana. */
class DatabaseBranchTest extends DatabaseFixture {
    @ParameterizedTest
    @ValueSource(strings = {"enlist-database insert wait-for-rollback",
        "enlist-database insert suspend wait-for-rollback resume",
        "borrow-from-agroal insert wait-for-rollback", "borrow-from-agroal insert suspend wait-for-rollback resume"})
    void statementAfterTheTimeoutFails(String steps) throws Exception {
        assertContains("[" + ROLLBACK, runSteps("create-agroal-pool set-short-timeout begin write-node " + steps
                + " catch-insert-error catch-borrow-error commit"));
        assertEquals(List.of(0L, 0L), readCounters());
    }

    @Test
    void atomikosCommitsNoStatementAfterTheTimeout() throws Exception {
        assertContains("[" + ROLLBACK, runSteps(Manager.ATOMIKOS, "set-short-timeout begin write-node"
                + " borrow-from-atomikos insert wait-for-atomikos-timeout wait-for-unlock catch-insert-error commit",
                ""));
        assertEquals(List.of(0L, 0L), readCounters());
    }

    @ParameterizedTest
    @ValueSource(strings = {"close-connection wait-for-unlock rollback",
        "catch-blocked-error wait-for-unlock close-connection rollback",
        "suspend wait-for-unlock resume catch-insert-error catch-rollback close-connection"})
    void atomikosTimeoutReleasesTheDatabasesLocksAndLeavesThePoolUsable(String steps) throws Exception {
        assertEquals("ok", runSteps(Manager.ATOMIKOS, "set-short-timeout begin write-node borrow-from-atomikos insert "
                + steps + " set-long-timeout begin write-node borrow-again-from-atomikos insert commit", ""));
        assertEquals(List.of(1L, 1L), readCounters());
    }

    @Test
    void atomikosTimeoutKeepsTheConnectionOfAPausedServerOpen() throws Exception {
        assertEquals("ok", runSteps(Manager.ATOMIKOS, "set-short-timeout begin write-node borrow-from-atomikos insert"
                + " pause-backend-during-abort rollback"
                + " set-long-timeout begin write-node borrow-again-from-atomikos insert commit", ""));
        assertEquals(List.of(1L, 1L), readCounters());
    }

    @Test
    void atomikosCommitAfterTheTimeoutReportsTheTimeout() throws Exception {
        assertContains("has timed out", runSteps(Manager.ATOMIKOS,
                "set-short-timeout begin write-node borrow-from-atomikos insert wait-for-unlock commit", ""));
    }

    /** The rollback must end while the server is paused. */
    @Test
    void knownBugAtomikosLendsTheConnectionThatARollbackHasClosed() throws Exception {
        String result = runSteps(Manager.ATOMIKOS, "set-short-timeout begin write-node borrow-from-atomikos insert"
                + " pause-backend-during-rollback"
                + " set-long-timeout begin write-node borrow-again-from-atomikos insert commit", "");
        expectFailure("atomikos-database-failures", () -> assertEquals("ok", result));
        assertContains("ResourceException", result);
        assertEquals(List.of(0L, 0L), readCounters());
    }

    @Test
    void secondBorrowOnAPausedServerEndsAfterTheTimeout() throws Exception {
        assertEquals("true", runSteps(Manager.ATOMIKOS, "set-short-timeout set-short-borrow-timeout begin write-node"
                + " borrow-from-atomikos insert pause-backend-during-borrow", ""));
    }

    @Test
    void statementOnAPausedServerEndsAfterTheAtomikosTimeout() throws Exception {
        assertEquals("true", runSteps(Manager.ATOMIKOS,
                "set-short-timeout begin write-node borrow-from-atomikos report-insert-with-paused-backend", ""));
        assertEquals(List.of(0L, 0L), readCounters());
    }

    /** A full heap would fail such an initializer, and the JVM never repeats one. */
    @Test
    void knownBugBookingRunsNoClassInitializer() throws Exception {
        Path logPath = directory.resolve("classes.log");
        jvmOptions.add("-Xlog:class+init=info:file=" + logPath);
        assertEquals("ok", runSteps("initialize-marker-class begin write-node enlist-database insert commit"));
        List<String> lines = Files.readAllLines(logPath).stream().filter(line -> line.contains("Initializing"))
                .dropWhile(line -> !line.contains(DatabaseProcess.StartupMarker.class.getSimpleName())).toList();
        assertFalse(lines.isEmpty());
        expectFailure("out-of-memory-fails-class-initialization", () -> assertEquals(
                List.of(), lines.stream().filter(line -> !line.contains("(no method)")).toList()));
    }

    @Test
    void poolThatRequiresATransactionOpensAConnection() throws Exception {
        assertEquals("ok", runSteps("create-strict-agroal-pool begin write-node borrow-from-agroal insert commit"));
        assertEquals(List.of(1L, 1L), readCounters());
    }

    @Test
    void knownBugBorrowWithASilentLoginOutlastsTheTimeout() throws Exception {
        String hasEnded = runSteps("report-borrow-with-silent-login");
        expectFailure("borrow-waits-for-silent-login", () -> assertEquals("true", hasEnded));
        assertEquals("false", hasEnded);
    }

    @Test
    void atomikosCommitsNoStatementAfterTheTimeoutWithAutosave() throws Exception {
        assertContains("[" + ROLLBACK, runSteps(Manager.ATOMIKOS, "set-short-timeout begin write-node"
                + " borrow-from-atomikos insert wait-for-unlock catch-insert-error commit", "&autosave=always"));
        assertEquals(List.of(0L, 0L), readCounters());
    }

    @ParameterizedTest
    @ValueSource(strings = {"race-timeouts", "race-rollback-only"})
    void abortAtAnyStepLeavesAllRowsOrNone(String raceStep) throws Exception {
        assertEquals("ok", runSteps("create-agroal-pool " + raceStep));
    }

    @Test
    void timeoutRollsBackTheTransactionOfAThreadThatHasEnded() throws Exception {
        assertEquals("ok", runSteps("abandon-on-other-thread wait-for-rollback"));
    }

    @ParameterizedTest
    @CsvSource({
        "NARAYANA,begin write-node borrow-from-dbcp,DBCP,Agroal 3.2",
        "NARAYANA,begin write-node set-rollback-only borrow-from-dbcp,DBCP,Agroal 3.2",
        "NARAYANA,begin write-node borrow-from-driver,TransactionalDriver,Agroal 3.2",
        "NARAYANA,create-plain-agroal-pool begin write-node borrow-from-agroal,Agroal,Agroal 3.2",
        "NARAYANA,begin write-node enlist-h2,H2,PostgreSQL",
        "NARAYANA,begin write-node enlist-derby,Derby,PostgreSQL",
        "NARAYANA,begin write-node enlist-proxy,a dynamic proxy,the target",
        "NARAYANA,begin write-node enlist-other-driver,the direct enlistment,Agroal 3.2",
        "ATOMIKOS,begin write-node borrow-from-dbcp,DBCP,AtomikosDataSourceBean",
        "ATOMIKOS,begin write-node enlist-derby,Derby,PostgreSQL",
        "ATOMIKOS,begin write-node enlist-proxy,a dynamic proxy,the target",
        "ATOMIKOS,begin write-node enlist-other-driver,the direct enlistment,AtomikosDataSourceBean",
        "ATOMIKOS,begin write-node borrow-from-atomikos-h2 commit,H2,PostgreSQL"})
    void unsupportedResourceIsRefused(Manager manager, String steps, String product, String replacement)
            throws Exception {
        String result = runSteps(manager, steps, "");
        assertContains("xalog does not support " + product, result);
        assertContains("; use " + replacement, result);
        assertEquals(List.of(0L, 0L), readCounters());
    }

    @Test
    void importedTransactionWithAnUnsupportedResourceRollsBack() throws Exception {
        assertContains("xalog does not support DBCP",
                runSteps("import write-node borrow-from-dbcp insert commit-imported"));
        assertEquals(List.of(0L, 0L), readCounters());
    }

    /** The boot class path precedes the JAR that has the real version. */
    @ParameterizedTest
    @CsvSource({"2.8,xalog does not support Agroal 2.8", "3.1.1,xalog does not support Agroal 3.1.1", "3.10,ok"})
    void agroalIsRefusedBeforeItsSupportedVersion(String version, String expectedText) throws Exception {
        Path metadata = Files.createDirectories(directory.resolve("boot/META-INF/maven/io.agroal/agroal-narayana"));
        Files.writeString(metadata.resolve("pom.properties"), "version=" + version);
        jvmOptions.add("-Xbootclasspath/a:" + directory.resolve("boot"));
        assertContains(expectedText, runSteps("create-agroal-pool begin write-node borrow-from-agroal insert commit"));
        assertEquals(Collections.nCopies(2, expectedText.equals("ok") ? 1L : 0L), readCounters());
    }

    @ParameterizedTest
    @CsvSource({"NARAYANA,create-agroal-pool begin borrow-from-agroal insert",
        "NARAYANA,create-agroal-pool begin interpose-borrow-from-agroal interpose-insert",
        "ATOMIKOS,begin borrow-from-atomikos insert"})
    void bookingThroughASupportedPoolCommits(Manager manager, String steps) throws Exception {
        assertEquals("ok", runSteps(manager, steps + " write-node commit", ""));
        assertEquals(List.of(1L, 1L), readCounters());
    }

    @ParameterizedTest
    @CsvSource({"NARAYANA,create-agroal-pool begin write-node set-rollback-only catch-borrow-error catch-borrow-error",
        "NARAYANA,create-agroal-pool begin write-node borrow-from-agroal set-rollback-only insert",
        "NARAYANA,create-agroal-pool borrow-from-agroal begin write-node set-rollback-only catch-creation-error",
        "ATOMIKOS,begin write-node borrow-from-atomikos set-rollback-only insert"})
    void supportedPoolCommitsNothingInARollbackOnlyTransaction(Manager manager, String steps) throws Exception {
        assertEquals("ok", runSteps(manager, steps + " rollback", ""));
        assertEquals(List.of(0L, 0L), readCounters());
    }

    @ParameterizedTest
    @EnumSource
    void otherCallerGetsRollbackExceptionFromARollbackOnlyTransaction(Manager manager) throws Exception {
        assertContains(ROLLBACK, runSteps(manager, "begin set-rollback-only enlist-database", ""));
    }

    @ParameterizedTest
    @ValueSource(strings = {"catch-shutdown-error", "suspend catch-shutdown-error resume"})
    void statementAfterAtomikosShutdownDoesNotCommit(String shutdownSteps) throws Exception {
        String result = runSteps(Manager.ATOMIKOS,
                "begin write-node " + shutdownSteps + " borrow-from-atomikos insert commit", "");
        assertEquals(List.of(0L, 0L), readCounters());
        assertContains("Error in prepare", result);
    }

    @ParameterizedTest
    @ValueSource(strings = {"commit", "rollback", "catch-shutdown-error rollback-after-shutdown"})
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
        String result = runSteps(Manager.ATOMIKOS, "begin write-node enlist-database insert"
                + " catch-suspend-error insert " + completionStep, "");
        assertEquals(List.of(nodeCounter, rowCount), readCounters());
        assertEquals("ok", result);
    }

    @Test
    void failedSuspendOfAnyVendorKeepsEveryBranchActive() throws Exception {
        assertEquals("ok", runSteps(Manager.ATOMIKOS, "begin write-node enlist-suspendable enlist-suspendable"
                + " catch-suspend-error assert-none-suspended borrow-from-atomikos insert commit", ""));
        assertEquals(List.of(1L, 1L), readCounters());
    }

    @Test
    void forcedShutdownEndsBesideAFailingCommit() throws Exception {
        assertEquals("ok", runSteps(Manager.ATOMIKOS, "begin write-node force-shutdown-in-failing-commit", ""));
    }

    @Test
    void knownBugAtomikosFailsTheSecondConnectionOfATransaction() throws Exception {
        String isJoined = runSteps(Manager.ATOMIKOS, "begin write-node report-join rollback", "");
        assertEquals("ok", jvm.readUntil("result "));
        expectFailure("atomikos-database-failures", () -> assertEquals("true", isJoined));
    }

    @ParameterizedTest
    @CsvSource({"begin write-node enlist-database insert suspend resume commit,cannot suspend its branch",
        "abandon-on-other-thread force-shutdown,1 open transactions"})
    void knownBugAtomikosRefusesASuspensionOrShutdown(String steps, String refusal) throws Exception {
        String result = runSteps(Manager.ATOMIKOS, steps, "");
        expectFailure("atomikos-database-failures", () -> assertEquals("ok", result));
        assertContains(refusal, result);
    }

    @Test
    void atomikosCommitThatRacedWithSetRollbackOnlyRollsBack() throws Exception {
        assertEquals(Integer.toString(Status.STATUS_NO_TRANSACTION),
                runSteps(Manager.ATOMIKOS, "begin write-node commit-during-set-rollback-only", ""));
        assertEquals(List.of(0L, 0L), readCounters());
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
        "NARAYANA,create-agroal-pool begin write-node borrow-from-agroal insert catch-sql-error commit",
        "NARAYANA,begin enlist-database insert catch-sql-error commit",
        "ATOMIKOS,begin enlist-database insert catch-sql-error commit",
        "ATOMIKOS,begin write-node borrow-from-atomikos insert catch-sql-error commit",
        "ATOMIKOS,begin write-node enlist-database insert catch-sql-error commit",
        "ATOMIKOS,begin enlist-database insert catch-sql-error write-node commit"})
    void caughtErrorRollsBackTheBooking(Manager manager, String steps) throws Exception {
        String result = runSteps(manager, steps, "");
        assertEquals(List.of(0L, 0L), readCounters());
        assertContains(ROLLBACK, result);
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

    /** The JVM keeps running, because its exit would release the locks. */
    @ParameterizedTest
    @ValueSource(strings = {"insert", "insert suspend", "insert catch-blocked-error"})
    void timeoutReleasesTheLocksOfAStuckTransaction(String steps) throws Exception {
        assertEquals(Integer.toString(Status.STATUS_ROLLEDBACK), runSteps("create-agroal-pool set-short-timeout begin"
                + " write-node borrow-from-agroal " + steps + " wait-for-rollback report-status-and-wait"));
        waitUntil("the table is unlocked", () -> queryCount("pg_locks WHERE relation = 'increments'::regclass") == 0);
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
