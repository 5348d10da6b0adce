package io.xalog.client.managers;

import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.xalog.client.NodeFixture;
import io.xalog.client.Operations;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogXid;
import io.xalog.testing.ChildProcess;
import io.xalog.testing.XalogNode;
import io.xalog.v1.Completion;
import io.xalog.v1.ErrorCode;
import io.xalog.v1.ExecuteRequest;
import io.xalog.v1.ResourceManagerGrpc;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.transaction.xa.Xid;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The managers with their default settings, and with only the changes that the client requires. */
class DefaultSettingsTest extends NodeFixture {
    private final List<XalogNode> nodes = new ArrayList<>();

    @BeforeEach
    void addFirstNode() {
        nodes.add(node);
    }

    private ChildProcess startJvm(Manager manager, String directoryName, Map<String, String> properties)
            throws IOException {
        List<String> options = new ArrayList<>(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
        properties.forEach((name, value) -> options.add("-D" + name + "=" + value));
        List<String> arguments = new ArrayList<>(List.of(manager.name()));
        nodes.forEach(target -> arguments.add(target.getEndpoint()));
        List<String> command = ChildProcess.buildJavaCommand(options, DefaultSettingsProcess.class, arguments);
        return closeAfterTest(new ChildProcess(command, directory.resolve(directoryName).resolve("stderr")));
    }

    private ChildProcess startApplication(Manager manager, String directoryName, String name) throws IOException {
        ChildProcess jvm = startJvm(manager, directoryName, manager.getRequiredProperties(name));
        assertEquals("ok", runCommands(jvm, "register init"));
        return jvm;
    }

    /** Returns the first result other than "ok", or "ok". */
    private static String runCommands(ChildProcess jvm, String commands) throws IOException {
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
    private void crashInBooking(Manager manager, String name, boolean isDecided) throws Exception {
        nodes.add(startNode("second"));
        ChildProcess jvm = startApplication(manager, "jvm", name);
        String steps = isDecided ? "crash-in-commit write-second" : "write-second crash-in-prepare";
        assertEquals("crashed", runCommands(jvm, "register-hook connect begin write-first " + steps + " commit"));
        jvm.close();
        useClient(configureClient(nodes.get(1).getEndpoint()));
        assertEquals(1, recoverXids(resource).size());
    }

    private void waitForOutcome(byte[] expectedValue) throws Exception {
        for (XalogNode target : nodes) {
            XalogClient observer = createClient(target);
            waitUntil("no branch is in doubt", () -> recoverXids(observer.createSession().getXAResource()).isEmpty());
            assertArrayEquals(expectedValue, observer.get(KEY));
        }
    }

    /** Names no log, as in release 0.1. XalogClient would name that of a manager that another test runs here. */
    private void prepareUnmarkedBranch(Xid branchXid) {
        ExecuteRequest.Builder request = ExecuteRequest.newBuilder()
                .addOperations(Operations.put(OTHER_KEY, VALUE))
                .setCompletion(Completion.COMPLETION_PREPARE);
        request.getXidBuilder()
                .setFormatId(branchXid.getFormatId())
                .setGlobalTransactionId(ByteString.copyFrom(branchXid.getGlobalTransactionId()))
                .setBranchQualifier(ByteString.copyFrom(branchXid.getBranchQualifier()));
        ManagedChannel channel = ManagedChannelBuilder.forTarget(nodes.get(1).getEndpoint()).usePlaintext().build();
        closeAfterTest(channel::shutdownNow);
        ResourceManagerGrpc.newBlockingStub(channel).execute(request.build());
    }

    private static void assertContains(String expectedText, String result) {
        assertTrue(result.contains(expectedText), result);
    }

    @ParameterizedTest
    @EnumSource
    void defaultsAreRefusedWithEverySettingToChange(Manager manager) throws Exception {
        String result = runCommands(startJvm(manager, "jvm", Map.of()), "register init");
        // The default of xaRecoveryNodes matches the default name, so it becomes wrong only with a new name.
        manager.getRequiredProperties("").keySet().stream()
                .filter(property -> !property.endsWith("xaRecoveryNodes"))
                .forEach(property -> assertContains(property + " is ", result));
    }

    @ParameterizedTest
    @CsvSource({
        "ATOMIKOS,com.atomikos.icatch.enable_logging,false",
        "ATOMIKOS,com.atomikos.icatch.max_timeout,0",
        "ATOMIKOS,com.atomikos.icatch.forget_orphaned_log_entries_delay,9223372036854775807",
        "NARAYANA,JTAEnvironmentBean.xaRecoveryNodes,1",
        "NARAYANA,JTAEnvironmentBean.xaRecoveryNodes,*",
        "NARAYANA,ObjectStoreEnvironmentBean.objectStoreSync,false"})
    void unsafeSettingIsRefused(Manager manager, String property, String value) throws Exception {
        Map<String, String> properties = new HashMap<>(manager.getRequiredProperties("booking"));
        properties.put(property, value);
        assertContains(property, runCommands(startJvm(manager, "jvm", properties), "register init"));
    }

    @Test
    void atomikosNameThatCanBeAPrefixIsRefusedBesideOtherResources() throws Exception {
        ChildProcess jvm = startJvm(Manager.ATOMIKOS, "jvm", Manager.ATOMIKOS.getRequiredProperties("booking-1"));
        assertContains("tm_unique_name is booking-1", runCommands(jvm, "register register-hook init"));
    }

    @Test
    void atomikosRefusesANodeAfterInit() throws Exception {
        ChildProcess jvm = startJvm(Manager.ATOMIKOS, "jvm", Manager.ATOMIKOS.getRequiredProperties("booking"));
        assertContains("node0 was added after Atomikos started", runCommands(jvm, "init register"));
        assertContains("no registered resource", runCommands(jvm, "begin write-first"));
    }

    @Test
    void atomikosDoesNotStartWithoutTheNodesOfItsLog() throws Exception {
        crashInBooking(Manager.ATOMIKOS, "booking", true);
        ChildProcess jvm = startJvm(Manager.ATOMIKOS, "jvm", Manager.ATOMIKOS.getRequiredProperties("booking"));
        assertContains("decisions for the resources [node0, node1]", runCommands(jvm, "init"));
        assertEquals("ok", runCommands(jvm, "register init"));
        waitForOutcome(VALUE);
    }

    @ParameterizedTest
    @EnumSource
    void secondJvmOnOneLogIsRefused(Manager manager) throws Exception {
        startApplication(manager, "jvm", "booking");
        ChildProcess second = startJvm(manager, "jvm", manager.getRequiredProperties("booking"));
        assertContains("another JVM has locked it", runCommands(second, "register init"));
    }

    @ParameterizedTest
    @EnumSource
    void onePhaseCommitWithAnUnknownOutcomeThrows(Manager manager) throws Exception {
        ChildProcess jvm = startApplication(manager, "jvm", "booking");
        assertEquals("ok", runCommands(jvm, "connect begin write-first"));
        node.getProcess().sendSignal("STOP");
        assertContains("HeuristicMixedException", runCommands(jvm, "commit"));
        node.restart();
        assertNull(client.get(KEY));
    }

    /** The managers' own rollback would come after 130 s and 300 s, later than the timeout of waitUntil. */
    @ParameterizedTest
    @EnumSource
    void restartRollsBackUndecidedBranchesAtOnce(Manager manager) throws Exception {
        crashInBooking(manager, "booking", false);
        startApplication(manager, "jvm", "booking");
        waitForOutcome(null);
    }

    @ParameterizedTest
    @CsvSource({"ATOMIKOS,booking-1", "ATOMIKOS,booking-10", "NARAYANA,booking-10"})
    void recoveryIgnoresTheBranchesOfAnotherLog(Manager manager, String otherName) throws Exception {
        crashInBooking(manager, "booking-10", true);
        Xid decidedXid = recoverXids(resource).get(0);
        // The rollback of this branch shows that the other JVM has scanned the node.
        Xid orphanXid = manager == Manager.NARAYANA
                ? new XalogXid(decidedXid.getFormatId(), decidedXid.getGlobalTransactionId(),
                        new byte[decidedXid.getBranchQualifier().length])
                : new XalogXid(decidedXid.getFormatId(), encode(otherName + "1".repeat(18)), encode(otherName + "99"));
        prepareUnmarkedBranch(orphanXid);

        Map<String, String> properties = new HashMap<>(manager.getRequiredProperties(otherName));
        properties.putAll(Map.of("com.atomikos.icatch.max_timeout", "200",
                "com.atomikos.icatch.recovery_delay", "100",
                "RecoveryEnvironmentBean.periodicRecoveryPeriod", "1",
                "RecoveryEnvironmentBean.recoveryBackoffPeriod", "1",
                "JTAEnvironmentBean.orphanSafetyInterval", "200"));
        assertEquals("ok", runCommands(startJvm(manager, "other", properties), "register init"));
        waitUntil("the other JVM rolls back its orphan", () -> !recoverXids(resource).contains(orphanXid));

        startApplication(manager, "jvm", "booking-10");
        waitForOutcome(VALUE);
    }

    /** Narayana reads asyncPrepare once, so a later change of the bean has no effect. */
    @ParameterizedTest
    @CsvSource({"false,begin", "true,begin", "true,clear-async-prepare begin"})
    void retriedWorkLocksAtOnceOnlyWithAsyncPrepare(boolean isAsync, String commands) throws Exception {
        Map<String, String> properties = new HashMap<>(Manager.NARAYANA.getRequiredProperties("async"));
        properties.put("CoordinatorEnvironmentBean.asyncPrepare", String.valueOf(isAsync));
        ChildProcess jvm = startJvm(Manager.NARAYANA, "jvm", properties);
        assertEquals("ok", runCommands(jvm, "register init connect " + commands + " write-with-retries"));
        if (isAsync) {
            assertError(ErrorCode.ERROR_CODE_LOCK_CONFLICT, () -> client.get(KEY));
        } else {
            assertArrayEquals(null, client.get(KEY));
        }
        assertEquals("ok", runCommands(jvm, "commit"));
        waitForOutcome(VALUE);
    }
}
