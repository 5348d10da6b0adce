package io.xalog.client.managers;

import static io.xalog.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.atomikos.recovery.PendingTransactionRecord;
import com.atomikos.recovery.TxState;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.xalog.client.NodeFixture;
import io.xalog.client.Operations;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogXid;
import io.xalog.client.log.DecisionLog;
import io.xalog.client.log.TransactionRanges;
import io.xalog.testing.ChildProcess;
import io.xalog.testing.XalogNode;
import io.xalog.v1.Completion;
import io.xalog.v1.ExecuteRequest;
import io.xalog.v1.ResourceManagerGrpc;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.transaction.xa.Xid;
import org.junit.jupiter.api.BeforeEach;

/** Runs {@link DefaultSettingsProcess} against the nodes of one test. */
abstract class ApplicationFixture extends NodeFixture {
    static final String STORE_PACKAGE = "com.arjuna.ats.internal.arjuna.objectstore.";
    static final String FILE_STORE = "PutObjectStoreDirHere/ShadowNoFileLockStore/";
    static final String TRANSACTION_DIRECTORY = "StateManager/BasicAction/TwoPhaseCoordinator/AtomicAction";
    static final String LOG_ID = "0123456789abcdef";

    final List<XalogNode> nodes = new ArrayList<>();
    private final List<Xid> orphanXids = new ArrayList<>();

    @BeforeEach
    void addFirstNode() {
        nodes.add(node);
    }

    ChildProcess startJvm(Manager manager, String directoryName, Map<String, String> properties)
            throws IOException {
        List<String> options = new ArrayList<>(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
        properties.forEach((name, value) -> options.add("-D" + name + "=" + value));
        List<String> arguments = new ArrayList<>(List.of(manager.name()));
        nodes.forEach(target -> arguments.add(target.getEndpoint()));
        List<String> command = ChildProcess.buildJavaCommand(options, DefaultSettingsProcess.class, arguments);
        return closeAfterTest(new ChildProcess(command, directory.resolve(directoryName).resolve("stderr")));
    }

    ChildProcess startApplication(Manager manager, String directoryName, String name) throws IOException {
        ChildProcess jvm = startJvm(manager, directoryName, manager.getRequiredProperties(name));
        assertEquals("ok", runCommands(jvm, "register init"));
        return jvm;
    }

    /** Returns the first result other than "ok", or "ok". */
    static String runCommands(ChildProcess jvm, String commands) throws IOException {
        for (String command : commands.split(" ")) {
            jvm.writeLine(command);
            String result = jvm.readUntil("result ");
            if (!result.equals("ok")) {
                return result;
            }
        }
        return "ok";
    }

    /** Crashes a JVM that logs in the directory "jvm", between its two commits or after its two prepares. */
    void crashInBooking(Manager manager, String name, boolean isDecided) throws Exception {
        nodes.add(startNode("second"));
        crashInBooking(startApplication(manager, "jvm", name), isDecided);
    }

    /** Requires two nodes. */
    void crashInBooking(ChildProcess jvm, boolean isDecided) throws Exception {
        String steps = isDecided ? "crash-in-commit write-second" : "write-second crash-in-prepare";
        assertEquals("crashed", runCommands(jvm, "register-hook connect begin write-first " + steps + " commit"));
        jvm.close();
        useClient(configureClient(nodes.get(1).getEndpoint()));
        assertEquals(1, recoverXids(resource).size());
    }

    void waitForOutcome(byte[] expectedValue) throws Exception {
        for (XalogNode target : nodes) {
            XalogClient observer = createClient(target);
            waitUntil("no branch is in doubt", () -> recoverXids(observer.createSession().getXAResource()).isEmpty());
            assertArrayEquals(expectedValue, observer.get(KEY));
        }
    }

    /** Returns when a new JVM's manager has scanned the second node, which must have one branch in doubt. */
    ChildProcess runRecoveryScan(Manager manager, String directoryName, String name) throws Exception {
        // The rollback of this branch shows the scan. It names no run, like a database's branch.
        Xid orphanXid = prepareOrphan(manager, name, "");
        recordOrphans(manager, directoryName, name);
        ChildProcess jvm = startFrequentScans(manager, directoryName, manager.getRequiredProperties(name));
        waitUntil("the JVM rolls back its orphan", () -> !recoverXids(resource).contains(orphanXid));
        return jvm;
    }

    /** Records in a stopped manager's log that it has seen the run LOG_ID and each prepareOrphan's transaction. */
    void recordOrphans(Manager manager, String directoryName, String name) throws IOException {
        Path logDirectory = directory.resolve(directoryName);
        Path idFile = logDirectory.resolve(
                manager == Manager.NARAYANA ? FILE_STORE + "xalog-" + name + ".id" : "xalog-tmlog.id");
        Files.createDirectories(idFile.getParent());
        Files.writeString(idFile, LOG_ID);
        try (DecisionLog log = openLog(manager, directoryName, name)) {
            TransactionRanges ranges = new TransactionRanges(log);
            for (Xid xid : orphanXids) {
                if (manager == Manager.NARAYANA) {
                    // XidImple would make Narayana read its settings before NarayanaTest has set them in this JVM.
                    long hostField = ByteBuffer.wrap(xid.getGlobalTransactionId()).getLong();
                    ranges.syncTransaction(Long.toHexString(hostField) + ":0:0:0", 1);
                } else {
                    String id = new String(xid.getGlobalTransactionId(), UTF_8);
                    long number = Long.parseLong(id.substring(id.length() - 18));
                    ranges.addTransaction("time", number);
                    // For an orphan that the test prepares while the manager runs.
                    ranges.syncTransaction("time", number + 1);
                }
            }
        }
    }

    DecisionLog openLog(Manager manager, String directoryName, String name) {
        return DecisionLog.openLog(DecisionLog.resolveFile(directory.resolve(directoryName)
                .resolve(manager == Manager.NARAYANA ? "PutObjectStoreDirHere" : ""), name));
    }

    /** Appends to Atomikos's own log, as a previous release with this manager's name would have. */
    void logFinishedTransaction(String directoryName, String name, long expiryMillis) throws IOException {
        String line = new PendingTransactionRecord(name + "0".repeat(18), TxState.TERMINATED, expiryMillis, name)
                .toRecord();
        Files.writeString(Files.createDirectories(directory.resolve(directoryName)).resolve("tmlog0.log"), line,
                CREATE, APPEND);
    }

    /** Returns when a new JVM has logged expectedWarning, and requires that the second node's branch is in doubt. */
    void assertLeftToOperator(Manager manager, String directoryName, Map<String, String> properties,
            String expectedWarning) throws Exception {
        startFrequentScans(manager, directoryName, properties);
        Path output = directory.resolve(directoryName).resolve("stderr");
        waitUntil("the JVM has examined the branch",
                () -> recoverXids(resource).isEmpty() || Files.readString(output).contains(expectedWarning));
        assertEquals(1, recoverXids(resource).size());
    }

    private ChildProcess startFrequentScans(Manager manager, String directoryName, Map<String, String> otherProperties)
            throws IOException {
        Map<String, String> properties = new HashMap<>(otherProperties);
        properties.putAll(Map.of("com.atomikos.icatch.max_timeout", "200",
                "com.atomikos.icatch.recovery_delay", "100",
                "RecoveryEnvironmentBean.periodicRecoveryPeriod", "1",
                "RecoveryEnvironmentBean.recoveryBackoffPeriod", "1",
                "JTAEnvironmentBean.orphanSafetyInterval", "200"));
        ChildProcess jvm = startJvm(manager, directoryName, properties);
        assertEquals("ok", runCommands(jvm, "register init"));
        return jvm;
    }

    /**
     * Prepares a branch of a transaction that was never decided, beside the second node's one branch in doubt.
     * XalogClient would send the context of a manager that another test runs here.
     */
    Xid prepareOrphan(Manager manager, String name, String context) throws Exception {
        return prepareOrphan(manager, name, context, OTHER_KEY);
    }

    Xid prepareOrphan(Manager manager, String name, String context, byte[] key) throws Exception {
        Xid template = recoverXids(resource).get(0);
        int orphanCount = orphanXids.size() + 1;
        // Narayana's ID is a Uid of 28 bytes and the manager's name.
        byte[] globalId = ByteBuffer.allocate(28 + name.length())
                .put((byte) orphanCount).put(27, (byte) 1).put(28, encode(name)).array();
        XalogXid orphanXid = manager == Manager.NARAYANA
                ? new XalogXid(template.getFormatId(), globalId, template.getBranchQualifier())
                : new XalogXid(template.getFormatId(), encode(name + "1".repeat(17) + orphanCount % 10),
                        encode(name + "99"));
        ManagedChannel channel = ManagedChannelBuilder.forTarget(nodes.get(1).getEndpoint()).usePlaintext().build();
        closeAfterTest(channel::shutdownNow);
        ResourceManagerGrpc.newBlockingStub(channel).execute(ExecuteRequest.newBuilder()
                .setXid(orphanXid.message())
                .addOperations(Operations.put(key, VALUE))
                .setCompletion(Completion.COMPLETION_PREPARE)
                .setCoordinatorContext(ByteString.copyFromUtf8(context))
                .build());
        orphanXids.add(orphanXid);
        return orphanXid;
    }

    static void assertContains(String expectedText, String result) {
        assertTrue(result.contains(expectedText), result);
    }
}
