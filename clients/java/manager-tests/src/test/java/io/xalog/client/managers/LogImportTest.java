package io.xalog.client.managers;

import static io.xalog.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.atomikos.recovery.PendingTransactionRecord;
import com.atomikos.recovery.TxState;
import io.xalog.client.log.DecisionLog;
import io.xalog.client.narayana.XalogObjectStore;
import io.xalog.testing.ChildProcess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.transaction.xa.Xid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first start on a directory in which a manager's own log has an undelivered commit, as after an upgrade. */
class LogImportTest extends ApplicationFixture {
    private static final String SLOT_STORE = STORE_PACKAGE + "slot.SlotStoreAdaptor";
    private static final String STORE_TYPE_PROPERTY = "ObjectStoreEnvironmentBean.objectStoreType";

    /** Without the adapter, a manager writes the log that it wrote under releases 0.1 and 0.2. */
    private void crashWithOwnLog(Manager manager, Map<String, String> properties) throws Exception {
        nodes.add(startNode("second"));
        ChildProcess jvm = startJvm(manager, "jvm", properties);
        assertEquals("ok", runCommands(jvm, "register-without-adapter init"));
        crashInBooking(jvm, true);
    }

    private void crashWithOwnLog(Manager manager) throws Exception {
        crashWithOwnLog(manager, manager.getRequiredProperties("booking"));
    }

    private Path findFile(String pathPattern) throws IOException {
        try (Stream<Path> files = Files.walk(directory.resolve("jvm"))) {
            return files.filter(file -> file.toString().matches(pathPattern)).findFirst().orElseThrow();
        }
    }

    @ParameterizedTest
    @CsvSource({"NARAYANA," + FILE_STORE + "xalog-booking.id", "ATOMIKOS,xalog-tmlog.id"})
    void loggedCommitIsDeliveredAndUndecidedBranchStaysInDoubt(Manager manager, String idFile) throws Exception {
        crashWithOwnLog(manager);
        Files.writeString(directory.resolve("jvm").resolve(idFile), LOG_ID + "\n");
        Xid orphanXid = prepareOrphan(manager, "booking", LOG_ID + "/fedcba9876543210");
        // The import has to outlast a run that delivers nothing.
        nodes.get(1).kill();
        startApplication(manager, "jvm", "booking").close();
        nodes.get(1).start();

        assertRestartCommitsAndKeepsOrphan(manager, orphanXid);
    }

    private void assertRestartCommitsAndKeepsOrphan(Manager manager, Xid orphanXid) throws Exception {
        startApplication(manager, "jvm", "booking");
        String expectedWarning = orphanXid + " may stay in doubt for an operator: the decision log has not seen";
        waitUntil("the JVM warns", () -> Files.readString(directory.resolve("jvm/stderr")).contains(expectedWarning));
        waitUntil("only the orphan is in doubt", () -> recoverXids(resource).equals(List.of(orphanXid)));
        resource.rollback(orphanXid);
        waitForOutcome(VALUE);
    }

    /** The copy precedes the decision, and has new modification times. */
    @Test
    void importedCopyOfNarayanaStoreRollsBackNoLaterBooking() throws Exception {
        crashWithOwnLog(Manager.NARAYANA);
        Files.writeString(directory.resolve("jvm").resolve(FILE_STORE + "xalog-booking.id"), LOG_ID);
        Files.delete(findFile(".*/AtomicAction/0_.*"));
        assertLeftToOperator(Manager.NARAYANA, "jvm", Manager.NARAYANA.getRequiredProperties("booking"),
                "has not seen its transaction begin");
    }

    /** With these records, the import of the previous release claimed every transaction up to a time. */
    @ParameterizedTest
    @EnumSource
    void claimOfAnEarlierImportRollsBackNothing(Manager manager) throws Exception {
        crashWithOwnLog(manager);
        byte[] lastTime = ByteBuffer.allocate(8).putLong(Long.MAX_VALUE).array();
        try (DecisionLog log = openLog(manager, "new", "booking")) {
            log.writeRecords(Map.of("import-time", lastTime, "imported-write-time", lastTime,
                    "range/time/imported", ByteBuffer.allocate(16).putLong(8, Long.MAX_VALUE).array()));
        }
        assertLeftToOperator(
                manager, "new", manager.getRequiredProperties("booking"), "has not seen its transaction begin");
    }

    @ParameterizedTest
    @EnumSource
    void logWithoutAnIdFileIsImported(Manager manager) throws Exception {
        crashWithOwnLog(manager);
        startApplication(manager, "jvm", "booking");
        waitForOutcome(VALUE);
    }

    /** Both import the record of the shared store, and replay it when the second node returns. */
    @Test
    void twoJvmsReplayOneImportedRecord() throws Exception {
        crashWithOwnLog(Manager.NARAYANA);
        nodes.get(1).kill();
        startApplication(Manager.NARAYANA, "jvm", "other");
        startApplication(Manager.NARAYANA, "jvm", "booking");
        nodes.get(1).start();
        waitForOutcome(VALUE);
    }

    @ParameterizedTest
    @CsvSource({"hornetq.HornetqObjectStoreAdaptor," + STORE_TYPE_PROPERTY,
        "HashedStore,xalog.previousObjectStoreType"})
    void otherObjectStoreIsImported(String className, String importProperty) throws Exception {
        String type = STORE_PACKAGE + className;
        Map<String, String> properties = crashWithStore(type);
        properties.put(importProperty, type);
        assertRestartCommits(properties, "register init");
    }

    @ParameterizedTest
    @CsvSource({"HashedStore,/records", "HashedStore,''", "ShadowNoFileLockStore,/records", "ShadowNoFileLockStore,''"})
    void storeWithAnUnusualLocalRootIsImported(String className, String localRoot) throws Exception {
        Map<String, String> properties =
                crashWithStore(STORE_PACKAGE + className, Map.of("ObjectStoreEnvironmentBean.localOSRoot", localRoot));
        if (className.equals("HashedStore")) {
            properties.put("xalog.previousObjectStoreType", STORE_PACKAGE + className);
        }
        assertRestartCommits(properties, "register init");
    }

    /** The store is outside the JVM's directory. Returns the properties that import it. */
    private Map<String, String> crashWithSlotStore() throws Exception {
        Map<String, String> properties = crashWithStore(SLOT_STORE, Map.of(
                "SlotStoreEnvironmentBean.backingSlotsClassName", STORE_PACKAGE + "slot.DiskSlots",
                "SlotStoreEnvironmentBean.storeDir", directory.resolve("slots").toString()));
        properties.put("xalog.previousObjectStoreType", SLOT_STORE);
        return properties;
    }

    /** The unmarked orphan stands for a database's branch of the JVM whose log is lost. */
    @Test
    void externalStoreWithAnOldRecordDoesNotReplaceALostDirectory() throws Exception {
        Map<String, String> properties = crashWithSlotStore();
        Xid importedXid = recoverXids(resource).get(0);
        prepareOrphan(Manager.NARAYANA, "booking", "");
        resource.commit(importedXid, false);
        assertLeftToOperator(Manager.NARAYANA, "new-directory", properties, "has not seen its transaction begin");
    }

    @Test
    void recordThatTheStoreSkipsAsDamagedLeavesTheBranchInDoubt() throws Exception {
        Map<String, String> properties = crashWithSlotStore();
        Files.writeString(Files.createDirectories(directory.resolve("jvm/PutObjectStoreDirHere"))
                .resolve("xalog-booking.id"), LOG_ID);
        try (Stream<Path> slots = Files.list(directory.resolve("slots"))) {
            Path slot = slots.max(Comparator.comparingLong(file -> file.toFile().length())).orElseThrow();
            byte[] content = Files.readAllBytes(slot);
            content[content.length / 2] ^= 1;
            Files.write(slot, content);
        }
        assertLeftToOperator(Manager.NARAYANA, "jvm", properties, "has not seen its transaction begin");
    }

    @ParameterizedTest
    @CsvSource({"NARAYANA," + FILE_STORE + "xalog-booking.id,.*/StateManager",
        "ATOMIKOS,xalog-tmlog.id,.*/tmlog.\\.log"})
    void idFileDoesNotReplaceLostRecords(Manager manager, String idFile, String recordPattern) throws Exception {
        crashWithOwnLog(manager);
        Files.writeString(directory.resolve("jvm").resolve(idFile), LOG_ID);
        Files.move(findFile(recordPattern), directory.resolve("lost-records"));
        assertLeftToOperator(
                manager, "jvm", manager.getRequiredProperties("booking"), "has not seen its transaction begin");
    }

    @Test
    void storeThatIsNamedAfterTheFirstStartIsImported() throws Exception {
        String type = STORE_PACKAGE + "HashedStore";
        Map<String, String> properties = crashWithStore(type);
        startApplication(Manager.NARAYANA, "jvm", "booking").close();
        properties.put("xalog.previousObjectStoreType", type);
        assertRestartCommits(properties, "register init");
    }

    @Test
    void refusalOfAnOpenedJournalNamesTheSettingsThatImportIt() throws Exception {
        String type = STORE_PACKAGE + "hornetq.HornetqObjectStoreAdaptor";
        Map<String, String> properties = crashWithStore(type);
        properties.put(STORE_TYPE_PROPERTY, type);
        try (ChildProcess jvm = startJvm(Manager.NARAYANA, "jvm", properties)) {
            assertContains("xalog.previousObjectStoreType to " + type, runCommands(jvm, "open-store register"));
        }
        properties.put(STORE_TYPE_PROPERTY, XalogObjectStore.class.getName());
        properties.put("ObjectStoreEnvironmentBean.objectStoreDir", "HornetqJournalStore");
        properties.put("xalog.previousObjectStoreType", type);
        assertRestartCommits(properties, "open-store register init");
    }

    /** Returns the JVM's properties, except for the store's type. */
    private Map<String, String> crashWithStore(String type) throws Exception {
        return crashWithStore(type, Map.of());
    }

    private Map<String, String> crashWithStore(String type, Map<String, String> storeProperties) throws Exception {
        Map<String, String> properties = new HashMap<>(Manager.NARAYANA.getRequiredProperties("booking"));
        properties.putAll(storeProperties);
        properties.put("CoordinatorEnvironmentBean.transactionStatusManagerEnable", "false");
        properties.put(STORE_TYPE_PROPERTY, type);
        crashWithOwnLog(Manager.NARAYANA, properties);
        properties.remove(STORE_TYPE_PROPERTY);
        return properties;
    }

    private void assertRestartCommits(Map<String, String> properties, String commands) throws Exception {
        assertEquals("ok", runCommands(startJvm(Manager.NARAYANA, "jvm", properties), commands));
        waitForOutcome(VALUE);
    }

    @Test
    void recordThatNarayanaExpiredAfterAFailedReadIsReplayed() throws Exception {
        crashWithOwnLog(Manager.NARAYANA);
        Path record = findFile(".*/AtomicAction/0_.*");
        Files.move(record, Files.createDirectory(record.resolveSibling("Expired")).resolve(record.getFileName()));
        startApplication(Manager.NARAYANA, "jvm", "booking");
        waitForOutcome(VALUE);
    }

    /** A crash or a power loss while Narayana rewrites a record leaves it empty or zeroed. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1000})
    void erasedRecordLeavesTheBranchInDoubt(int zeroByteCount) throws Exception {
        crashWithOwnLog(Manager.NARAYANA);
        Files.write(findFile(".*/AtomicAction/0_.*"), new byte[zeroByteCount]);
        runRecoveryScan(Manager.NARAYANA, "jvm", "booking").close();
        runRecoveryScan(Manager.NARAYANA, "jvm", "booking");
        assertEquals(1, recoverXids(resource).size());
    }

    @ParameterizedTest
    @ValueSource(strings = {"HashedStore", "ShadowingStore"})
    void emptyRecordOfANamedStoreLeavesTheBranchInDoubt(String className) throws Exception {
        Map<String, String> properties = crashWithStore(STORE_PACKAGE + className);
        Files.write(findFile(".*/AtomicAction/(#\\d+#/)?0_.*"), new byte[0]);
        properties.put("xalog.previousObjectStoreType", STORE_PACKAGE + className);
        try (ChildProcess jvm = startJvm(Manager.NARAYANA, "jvm", properties)) {
            assertEquals("ok", runCommands(jvm, "register"));
        }
        runRecoveryScan(Manager.NARAYANA, "jvm", "booking");
        assertEquals(1, recoverXids(resource).size());
    }

    /** The import lists two FIFOs as records, and both are deleted while it reads the first. */
    @Test
    void recordThatAnotherJvmDeletesDuringTheImportIsSkipped() throws Exception {
        crashWithOwnLog(Manager.NARAYANA);
        Path recordDirectory = findFile(".*/AtomicAction");
        List<Path> fifos = List.of(recordDirectory.resolve("0_1_1_1_1"), recordDirectory.resolve("0_1_1_1_2"));
        ChildProcess.runCommand(List.of("mkfifo", fifos.get(0).toString(), fifos.get(1).toString()),
                directory.resolve("mkfifo.log"));
        for (Path fifo : fifos) {
            // The shell's open returns when the import opens the FIFO, whose read ends after both are deleted.
            List<String> command = List.of("sh", "-c", "exec 3>\"$0\"; rm \"$1\" \"$2\"",
                    fifo.toString(), fifos.get(0).toString(), fifos.get(1).toString());
            closeAfterTest(new ChildProcess(command, directory.resolve(fifo.getFileName() + ".log")));
        }
        startApplication(Manager.NARAYANA, "jvm", "booking");
        waitForOutcome(VALUE);
    }

    @Test
    void importedLogIdDoesNotClaimTheBranchOfALongerName() throws Exception {
        crashWithOwnLog(Manager.ATOMIKOS);
        Xid foreignXid = prepareOrphan(Manager.ATOMIKOS, "alpha-10", LOG_ID + "/fedcba9876543210", encode("foreign"));
        runRecoveryScan(Manager.ATOMIKOS, "copy", "alpha-1");
        // The rollback of a later orphan shows that the scan which listed foreignXid has ended.
        Xid laterXid = prepareOrphan(Manager.ATOMIKOS, "alpha-1", "");
        waitUntil("the JVM rolls back the later orphan", () -> !recoverXids(resource).contains(laterXid));
        assertTrue(recoverXids(resource).contains(foreignXid));
    }

    @Test
    void commitThatWasLoggedDuringADowngradeWithoutAnIdFileIsDelivered() throws Exception {
        Files.writeString(Files.createDirectories(directory.resolve("jvm")).resolve("tmlog0.log"), "");
        startApplication(Manager.ATOMIKOS, "jvm", "booking").close();
        // Unlike an old release, this client refuses to use Atomikos's own log beside the files of an upgrade.
        Path logName = findFile(".*\\.decisions").getFileName();
        Path upgradedDirectory = Files.move(directory.resolve("jvm"), directory.resolve("upgraded"));
        crashWithOwnLog(Manager.ATOMIKOS);
        Files.move(upgradedDirectory.resolve(logName), directory.resolve("jvm").resolve(logName));
        startApplication(Manager.ATOMIKOS, "jvm", "booking");
        waitForOutcome(VALUE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logOfAnotherAtomikosClaimsNoBranchOfALostLog(boolean hasRecord) throws Exception {
        crashWithOwnLog(Manager.ATOMIKOS);
        try (ChildProcess jvm = startJvm(Manager.ATOMIKOS, "new", Manager.ATOMIKOS.getRequiredProperties("other"))) {
            assertEquals("ok", runCommands(jvm, "register-without-adapter init"));
        }
        if (hasRecord) {
            logFinishedTransaction("new", "other", Long.MAX_VALUE);
        }
        assertRestartLeavesBranchInDoubt();
    }

    @Test
    void firstImportClaimsNoBranchOfADowngradedRunWhoseLogIsLost() throws Exception {
        logFinishedTransaction("new", "booking", Long.MAX_VALUE);
        startApplication(Manager.ATOMIKOS, "new", "booking").close();
        crashWithOwnLog(Manager.ATOMIKOS);
        assertRestartLeavesBranchInDoubt();
    }

    @Test
    void oldCopyOfAtomikosLogClaimsNoTransactionThatBeganAfterItsLastExpiry() throws Exception {
        logFinishedTransaction("new", "booking", System.currentTimeMillis() - 1);
        crashWithOwnLog(Manager.ATOMIKOS);
        assertRestartLeavesBranchInDoubt();
    }

    @Test
    void importedCopyOfAtomikosLogRollsBackNoLaterBooking() throws Exception {
        logFinishedTransaction("new", "booking", Long.MAX_VALUE);
        crashWithOwnLog(Manager.ATOMIKOS);
        assertRestartLeavesBranchInDoubt();
    }

    /** The first version is a FIFO. While the start reads it, a checkpoint replaces both listed versions. */
    @Test
    void checkpointDuringTheReadOfAtomikosLogLosesNoDecision() throws Exception {
        crashWithOwnLog(Manager.ATOMIKOS);
        Path logDirectory = directory.resolve("jvm");
        Files.move(findFile(".*/tmlog\\d+\\.log"), logDirectory.resolve("tmlog8.log"));
        ChildProcess.runCommand(List.of("mkfifo", "tmlog7.log"), logDirectory.resolve("mkfifo.out"));
        List<String> command = List.of("sh", "-c", "exec 3>tmlog7.log; mv tmlog8.log tmlog9.log; rm tmlog7.log");
        closeAfterTest(new ChildProcess(command, logDirectory.resolve("checkpoint.out")));
        startApplication(Manager.ATOMIKOS, "jvm", "booking");
        waitForOutcome(VALUE);
    }

    /** The restart is in the directory "new". The branch without a context stands for a database's. */
    private void assertRestartLeavesBranchInDoubt() throws Exception {
        assertLeftToOperator(Manager.ATOMIKOS, "new", Manager.ATOMIKOS.getRequiredProperties("booking"),
                "has not seen its transaction begin");
    }

    @Test
    void runningAtomikosWithAnotherNameDoesNotPreventARestart() throws Exception {
        nodes.add(startNode("second"));
        startApplication(Manager.ATOMIKOS, "jvm", "booking").close();
        Path log = findFile(".*\\.decisions");
        // The log is moved in later, because this client refuses to use Atomikos's own log beside it.
        ChildProcess otherJvm = startJvm(Manager.ATOMIKOS, "shared", Manager.ATOMIKOS.getRequiredProperties("other"));
        assertEquals("ok",
                runCommands(otherJvm, "register-without-adapter init connect begin write-first write-second commit"));
        Files.move(log, directory.resolve("shared").resolve(log.getFileName()));
        ChildProcess jvm = startJvm(Manager.ATOMIKOS, "shared", Manager.ATOMIKOS.getRequiredProperties("booking"));
        assertEquals("ok", runCommands(jvm, "register init"));
    }

    @Test
    void resourceThatWasAddedDuringADowngradeIsRequired() throws Exception {
        startApplication(Manager.ATOMIKOS, "jvm", "booking").close();
        Files.writeString(directory.resolve("jvm/xalog-tmlog.id"), LOG_ID + "\n");
        Files.writeString(directory.resolve("jvm/xalog-tmlog.resources"), "node0\nnode1\n");
        for (int startIndex = 0; startIndex < 2; startIndex++) {
            try (ChildProcess jvm =
                    startJvm(Manager.ATOMIKOS, "jvm", Manager.ATOMIKOS.getRequiredProperties("booking"))) {
                assertContains("decisions for the resources [node1]", runCommands(jvm, "register init"));
            }
        }
    }

    @Test
    void resourceOfADowngradeIsRequiredAfterAnotherJvmHasImportedTheIdFile() throws Exception {
        crashWithOwnLog(Manager.ATOMIKOS);
        // From before the downgrade.
        Files.writeString(directory.resolve("jvm/xalog-booking.decisions.resources"), "node0\n");
        Files.writeString(directory.resolve("jvm/xalog-tmlog.id.imported"), LOG_ID + "\n");
        Files.writeString(directory.resolve("jvm/xalog-tmlog.resources"), "node0\nnode1\n");
        nodes.remove(1);
        try (ChildProcess jvm = startJvm(Manager.ATOMIKOS, "jvm", Manager.ATOMIKOS.getRequiredProperties("booking"))) {
            assertContains("decisions for the resources [node1]", runCommands(jvm, "register init"));
        }
    }

    @Test
    void voteOfASubtransactionWithoutADecisionIsNoCommit() throws Exception {
        crashWithOwnLog(Manager.ATOMIKOS);
        Files.writeString(directory.resolve("jvm/xalog-tmlog.id"), LOG_ID + "\n");
        Xid orphanXid = prepareOrphan(Manager.ATOMIKOS, "booking", LOG_ID + "/fedcba9876543210");
        PendingTransactionRecord vote = new PendingTransactionRecord(
                new String(orphanXid.getGlobalTransactionId(), UTF_8), TxState.IN_DOUBT, 0, "booking", "lost-root");
        Files.writeString(findFile(".*/tmlog\\d+\\.log"), vote.toRecord(), APPEND);
        assertRestartCommitsAndKeepsOrphan(Manager.ATOMIKOS, orphanXid);
    }

    @Test
    void logIdIsImportedAfterAJvmWithAnotherNameHasStartedInTheDirectory() throws Exception {
        crashWithOwnLog(Manager.ATOMIKOS);
        Files.writeString(directory.resolve("jvm/xalog-tmlog.id"), LOG_ID + "\n");
        Xid orphanXid = prepareOrphan(Manager.ATOMIKOS, "booking", LOG_ID + "/fedcba9876543210");
        startApplication(Manager.ATOMIKOS, "jvm", "other").close();
        assertRestartCommitsAndKeepsOrphan(Manager.ATOMIKOS, orphanXid);
    }

    @Test
    void damagedAtomikosLogIsRefused() throws Exception {
        crashWithOwnLog(Manager.ATOMIKOS);
        Path log = findFile(".*/tmlog\\d+\\.log");
        Files.writeString(log, Files.readString(log).replace("COMMITTING", "COMMITTINF"));
        ChildProcess jvm = startJvm(Manager.ATOMIKOS, "jvm", Manager.ATOMIKOS.getRequiredProperties("booking"));
        assertContains(log.getFileName() + " is damaged", runCommands(jvm, "register init"));
    }
}
