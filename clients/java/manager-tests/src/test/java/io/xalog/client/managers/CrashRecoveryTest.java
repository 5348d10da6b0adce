package io.xalog.client.managers;

import static io.xalog.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.xalog.client.KnownBugs;
import io.xalog.client.log.DecisionLog;
import io.xalog.client.managers.Booking.Participant;
import io.xalog.client.managers.Booking.Step;
import io.xalog.client.narayana.XalogObjectStore;
import io.xalog.testing.ChildProcess;
import io.xalog.testing.Ports;
import io.xalog.testing.XalogNode;
import io.xalog.v1.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Kills the nodes, the manager's JVM or both with SIGKILL, while bookings across two nodes, and across a node
 * and PostgreSQL, are stopped at each step of the protocol. Only the manager's own recovery finishes them.
 */
class CrashRecoveryTest extends ParticipantsFixture {
    enum Target { NODES, JVM, BOTH }

    @ParameterizedTest
    @CsvSource({"ATOMIKOS,NODES", "ATOMIKOS,JVM", "ATOMIKOS,BOTH", "NARAYANA,NODES", "NARAYANA,JVM", "NARAYANA,BOTH"})
    void recoveryFinishesEveryBooking(Manager manager, Target target) throws Exception {
        ChildProcess jvm = startManager(manager);
        runStep(jvm, "book");
        assertBookingsAreAtTheirSteps();

        if (target != Target.NODES) {
            jvm.close();
        }
        if (target != Target.JVM) {
            nodes.forEach(XalogNode::kill);
            if (target == Target.NODES) {
                // The manager gives up on the dead nodes, so that its recovery has to finish.
                runStep(jvm, "resume");
            }
            for (XalogNode killedNode : nodes) {
                killedNode.start();
            }
            clients = nodes.stream().map(this::createClient).toList();
        }
        ChildProcess recoveringJvm = target == Target.NODES ? jvm : startManager(manager);
        waitUntil("no branch is in doubt", () -> {
            recoveringJvm.checkIsAlive();
            return countInDoubtBranches() == 0;
        });

        assertOutcomes(target == Target.NODES);
        if (manager == Manager.NARAYANA) {
            // Narayana cannot learn that a PostgreSQL branch committed before the crash, so that record stays.
            long expectedRecordCount = target == Target.NODES ? 0 : 1;
            waitUntil("Narayana's log has " + expectedRecordCount + " records",
                    () -> countRecords(manager) == expectedRecordCount);
        }
    }

    @ParameterizedTest
    @CsvSource({"ATOMIKOS", "NARAYANA"})
    void recoveryOfOtherParticipantsContinuesWhileOneNodeIsDown(Manager manager) throws Exception {
        ChildProcess jvm = startManager(manager);
        runStep(jvm, "book");
        jvm.close();
        node.kill();
        clients = List.of(clients.get(1));
        startManager(manager);
        Booking blockedBooking = new Booking(Participant.NODE_0, Participant.NODE_1, Step.AFTER_PREPARE);
        waitUntil("one branch is in doubt on the second node and PostgreSQL", () -> countInDoubtBranches() == 1);
        // It has no record, and its sibling on the stopped node may have committed.
        assertError(ErrorCode.ERROR_CODE_LOCK_CONFLICT, () -> clients.get(0).get(encode(blockedBooking.getKey())));

        node.start();
        clients = nodes.stream().map(this::createClient).toList();
        waitUntil("no branch is in doubt", () -> countInDoubtBranches() == 0);
        assertOutcomes(false);
    }

    @ParameterizedTest
    @EnumSource
    void commitsOutlastARunInWhichTheDatabaseIsNotRegistered(Manager manager) throws Exception {
        crashInBookings(manager);
        if (manager == Manager.ATOMIKOS) {
            removeHooksFromAtomikosRecords();
        }
        jvmOptions.add("-D" + ManagerProcess.OMIT_DATABASE_PROPERTY + "=true");
        try (ChildProcess jvm = startManager(manager)) {
            runStep(jvm, "scan");
            waitUntil("the log has only the commits with a branch in PostgreSQL", () -> countRecords(manager) <= 4);
        }
        jvmOptions.add("-D" + ManagerProcess.OMIT_DATABASE_PROPERTY + "=false");
        assertRestartFinishesEveryBooking(manager);
    }

    /** Like a standby before its promotion, another database answers, and lists none of the branches. */
    @Test
    void atomikosCommitsOutlastAnEmptyListing() throws Exception {
        crashInBookings(Manager.ATOMIKOS);
        removeHooksFromAtomikosRecords();
        String otherUrl = postgres.getJdbcUrl().replaceFirst("(:\\d+/)\\w*", "$1template1");
        try (ChildProcess jvm = startManager(Manager.ATOMIKOS, otherUrl)) {
            runStep(jvm, "scan");
            waitUntil("the log has deleted the other commits", () -> countRecords(Manager.ATOMIKOS) <= 4);
        }
        assertEquals(5, queryCount("pg_prepared_xacts"));
        assertRestartFinishesEveryBooking(Manager.ATOMIKOS);
    }

    /** That is how a restart with a clock that is behind sees them. */
    @Test
    void atomikosCommitsRecordsThatExpireInTheFuture() throws Exception {
        crashInBookings(Manager.ATOMIKOS);
        replaceInAtomikosRecords("|COMMITTING|", "|COMMITTING|1");
        assertRestartFinishesEveryBooking(Manager.ATOMIKOS);
    }

    /** A hook is a resource other than xalog too, and would keep every record. */
    private void removeHooksFromAtomikosRecords() throws IOException {
        replaceInAtomikosRecords(" HookResource", "");
    }

    private void replaceInAtomikosRecords(String oldText, String newText) throws IOException {
        try (DecisionLog log = DecisionLog.openLog(resolveLog(Manager.ATOMIKOS))) {
            for (Map.Entry<String, byte[]> record : log.listRecords("transaction/").entrySet()) {
                String text = new String(record.getValue(), UTF_8);
                ApplicationFixture.assertContains(oldText, text);
                log.writeRecords(Map.of("transaction/" + record.getKey(), encode(text.replace(oldText, newText))));
            }
        }
    }

    private void assertRestartFinishesEveryBooking(Manager manager) throws Exception {
        startManager(manager);
        waitUntil("no branch is in doubt", () -> countInDoubtBranches() == 0);
        assertOutcomes(false);
    }

    private void crashInBookings(Manager manager) throws IOException {
        try (ChildProcess jvm = startManager(manager)) {
            runStep(jvm, "book");
        }
    }

    private ChildProcess restartWithoutTheLog(Manager manager) throws IOException {
        crashInBookings(manager);
        Files.move(directory.resolve("log"), directory.resolve("lost-log"));
        return startManager(manager);
    }

    @ParameterizedTest
    @EnumSource
    void everyBranchOfALostLogStaysInDoubt(Manager manager) throws Exception {
        assertScansDecideNothing(restartWithoutTheLog(manager));
    }

    @Test
    void narayanaTellsALostLogsProcessFromALaterOneWithItsId() throws Exception {
        jvmOptions.add("-DCoreEnvironmentBean.socketProcessIdPort=" + Ports.findFreePort());
        // A process's Uids have the second of its start.
        crashInBookings(Manager.NARAYANA);
        long crashSecond = Instant.now().getEpochSecond();
        waitUntil("the next second starts", () -> Instant.now().getEpochSecond() > crashSecond);
        Files.delete(resolveLog(Manager.NARAYANA));
        assertScansDecideNothing(startManager(Manager.NARAYANA));
    }

    @Test
    void secondImportOfAnOldStoreDoesNotReplaceALostLog() throws Exception {
        crashInBookings(Manager.NARAYANA);
        // Another JVM that shares it may have written to it since.
        createOldStore();
        Files.delete(resolveLog(Manager.NARAYANA));
        assertScansDecideNothing(startManager(Manager.NARAYANA));
    }

    @Test
    void importOfANewJournalDoesNotReplaceALostLog() throws Exception {
        jvmOptions.add("-DHornetqJournalEnvironmentBean.storeDir=" + directory.resolve("log"));
        jvmOptions.add("-DObjectStoreEnvironmentBean.objectStoreType="
                + ApplicationFixture.STORE_PACKAGE + "hornetq.HornetqObjectStoreAdaptor");
        assertScansDecideNothing(restartWithoutTheLog(Manager.NARAYANA));
    }

    /** The old log may be another manager's, or a copy from before the upgrade. The import is later by any clock. */
    @Test
    void firstImportOfAtomikosOwnLogDoesNotReplaceALostLog() throws Exception {
        crashInBookings(Manager.ATOMIKOS);
        Files.move(directory.resolve("log"), directory.resolve("lost-log"));
        Files.createFile(Files.createDirectory(directory.resolve("log")).resolve("tmlog0.log"));
        assertScansDecideNothing(startManager(Manager.ATOMIKOS));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ShadowNoFileLockStore/xalog-other.id", "xalog-other.decisions.imported"})
    void oldStoreOfAnotherManagerDoesNotReplaceALostLog(String otherManagersFile) throws Exception {
        crashInBookings(Manager.NARAYANA);
        Files.move(directory.resolve("log"), directory.resolve("lost-log"));
        createOldStore();
        Files.createFile(directory.resolve("log").resolve(otherManagersFile));
        assertScansDecideNothing(startManager(Manager.NARAYANA));
    }

    /** The import is later than the lost process, as it also is with a clock that is ahead. */
    @Test
    void directoryFromBeforeTheUpgradeClaimsNoLaterProcess() throws Exception {
        FileTime lastWriteTime = FileTime.from(Instant.now().minusSeconds(1));
        crashInBookings(Manager.NARAYANA);
        Files.move(directory.resolve("log"), directory.resolve("lost-log"));
        Files.setLastModifiedTime(createOldStore(), lastWriteTime);
        assertScansDecideNothing(startManager(Manager.NARAYANA));
    }

    @Test
    void directoryFromBeforeTheUpgradeWithNewTimesClaimsNoLaterProcess() throws Exception {
        crashInBookings(Manager.NARAYANA);
        Files.move(directory.resolve("log"), directory.resolve("lost-log"));
        createOldStore();
        assertScansDecideNothing(startManager(Manager.NARAYANA));
    }

    private Path createOldStore() throws IOException {
        return Files.createDirectories(directory.resolve("log/ShadowNoFileLockStore/defaultStore")
                .resolve(ApplicationFixture.TRANSACTION_DIRECTORY));
    }

    @Test
    void narayanaRecoveryThatPrecedesTheRegistrationDecidesNothingOfALostLog() throws Exception {
        crashInBookings(Manager.NARAYANA);
        Files.move(directory.resolve("log"), directory.resolve("lost-log"));
        jvmOptions.add("-D" + Manager.OMIT_REGISTRATION_PROPERTY + "=true");
        jvmOptions.add("-DObjectStoreEnvironmentBean.objectStoreType=" + XalogObjectStore.class.getName());
        assertScansDecideNothing(startManager(Manager.NARAYANA));
    }

    private void assertScansDecideNothing(ChildProcess jvm) throws Exception {
        runStep(jvm, "scan");
        assertBookingsAreAtTheirSteps();
    }

    /** Runs the commands, one of which copies the log, and then restarts the JVM on that copy. */
    private ChildProcess restartWithACopyOfTheLog(Manager manager, String... commands) throws IOException {
        try (ChildProcess jvm = startManager(manager)) {
            for (String command : commands) {
                runStep(jvm, command);
            }
        }
        Files.move(Path.of(resolveLog(manager) + ".copy"), resolveLog(manager), REPLACE_EXISTING);
        return startManager(manager);
    }

    @ParameterizedTest
    @EnumSource
    void copyFromTheMiddleOfARunRollsBackNoLaterBooking(Manager manager) throws Exception {
        ChildProcess jvm = restartWithACopyOfTheLog(manager, "book-once", "copy-log", "book");
        runStep(jvm, "scan");
        // Only the booking with a commit on the other node has evidence.
        waitUntil("the resolver commits one branch", () -> countInDoubtBranches() < 15);
        assertEquals(14, countInDoubtBranches());
        assertEquals(1, readCounter(Participant.NODE_1,
                new Booking(Participant.NODE_0, Participant.NODE_1, Step.BETWEEN_COMMITS).getKey()));
    }

    /** The copy equals the log of a JVM that crashed before its decision. */
    @ParameterizedTest
    @EnumSource
    void knownBugCopyFromTheMiddleOfABookingDoesNotSplitIt(Manager manager) throws Exception {
        restartWithACopyOfTheLog(manager, "book-during-copy");
        waitUntil("no branch is in doubt", () -> countInDoubtBranches() == 0);
        String key = ManagerProcess.BOOKING_DURING_COPY.getKey();
        assertEquals(1, readCounter(Participant.POSTGRES, key));
        long nodeCounter = readCounter(Participant.NODE_1, key);
        KnownBugs.expectFailure("old-jta-log-splits-running-booking", () -> assertEquals(1, nodeCounter));
    }

    /** The node has the commit, but the database's recovery does not ask it. */
    @ParameterizedTest
    @EnumSource
    void knownBugCopyFromTheMiddleOfABookingDoesNotSplitItIfTheNodeCommitsFirst(Manager manager) throws Exception {
        runStep(restartWithACopyOfTheLog(manager, "book-reversed-during-copy"), "scan");
        waitUntil("no branch is in doubt", () -> countInDoubtBranches() == 0);
        String key = ManagerProcess.REVERSED_BOOKING_DURING_COPY.getKey();
        assertEquals(1, readCounter(Participant.NODE_1, key));
        long databaseCounter = readCounter(Participant.POSTGRES, key);
        KnownBugs.expectFailure("old-jta-log-splits-running-booking", () -> assertEquals(1, databaseCounter));
    }

    @Test
    void knownBugNarayanaKeepsTheRecordOfACommitThatNoDatabaseLists() throws Exception {
        crashInBookings(Manager.NARAYANA);
        ChildProcess jvm = startManager(Manager.NARAYANA);
        waitUntil("no branch is in doubt", () -> countInDoubtBranches() == 0);
        runStep(jvm, "scan");
        long recordCount = countRecords(Manager.NARAYANA);
        KnownBugs.expectFailure("narayana-keeps-record-after-crash", () -> assertEquals(0, recordCount));
        assertEquals(1, recordCount);
        assertOutcomes(false);
    }

    @Test
    void narayanaRepeatsACommitThatFailedInRecovery() throws Exception {
        crashInBookings(Manager.NARAYANA);
        for (boolean isFailing : List.of(true, false)) {
            jvmOptions.add("-D" + ManagerProcess.FAIL_REPLAY_PROPERTY + "=" + isFailing);
            try (ChildProcess jvm = startManager(Manager.NARAYANA)) {
                runStep(jvm, "scan");
            }
        }
        String key = new Booking(Participant.NODE_0, Participant.POSTGRES, Step.BETWEEN_COMMITS).getKey();
        assertEquals(1, readCounter(Participant.NODE_0, key));
        assertEquals(1, readCounter(Participant.POSTGRES, key));
    }

    private void assertOutcomes(boolean areAllDecided) throws SQLException {
        for (Booking booking : Booking.listAll()) {
            long expectedCount = booking.step() == Step.AFTER_PREPARE && !areAllDecided ? 0 : 1;
            assertEquals(expectedCount, readCounter(booking.first(), booking.getKey()), "first of " + booking);
            assertEquals(expectedCount, readCounter(booking.second(), booking.getKey()), "second of " + booking);
        }
    }

    private void assertBookingsAreAtTheirSteps() throws Exception {
        assertEquals(15, countInDoubtBranches());
        for (Booking booking : Booking.listAll()) {
            if (booking.step() == Step.BETWEEN_COMMITS) {
                assertEquals(1, readCounter(booking.first(), booking.getKey()), "first of " + booking);
            }
        }
    }

    private ChildProcess startManager(Manager manager) throws IOException {
        return startManager(manager, postgres.getJdbcUrl());
    }

    private ChildProcess startManager(Manager manager, String jdbcUrl) throws IOException {
        List<String> arguments = List.of(manager.name(), directory.resolve("log").toString(), jdbcUrl,
                nodes.get(0).getEndpoint(), nodes.get(1).getEndpoint());
        return startJvm(ManagerProcess.class, arguments);
    }

    private static void runStep(ChildProcess jvm, String command) throws IOException {
        jvm.writeLine(command);
        jvm.readUntil("done " + command);
    }

    private Path resolveLog(Manager manager) {
        return manager.resolveLogFile(directory.resolve("log"));
    }

    /** Reads a copy, because the manager has locked its log. */
    private long countRecords(Manager manager) throws IOException {
        Path copy = Files.copy(resolveLog(manager), directory.resolve("log-copy"), REPLACE_EXISTING);
        try (DecisionLog log = DecisionLog.openLog(copy)) {
            return log.listRecords(manager == Manager.NARAYANA ? "object/" : "transaction/").size();
        }
    }
}
