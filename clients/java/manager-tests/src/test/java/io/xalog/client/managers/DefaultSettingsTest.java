package io.xalog.client.managers;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.xalog.client.narayana.XalogObjectStore;
import io.xalog.testing.ChildProcess;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The managers with their default settings, and with only the changes that the client requires. */
class DefaultSettingsTest extends ApplicationFixture {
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
        "ATOMIKOS,com.atomikos.icatch.oltp_max_retries,5",
        "ATOMIKOS,com.atomikos.icatch.allow_subtransactions,true",
        "NARAYANA,JTAEnvironmentBean.xaRecoveryNodes,1",
        "NARAYANA,JTAEnvironmentBean.xaRecoveryNodes,*",
        "NARAYANA,JTAEnvironmentBean.xaAssumeRecoveryComplete,true",
        "NARAYANA,JTAEnvironmentBean.xaResourceRecordWrappingPluginClassName,example.ResourceNamePlugin",
        "NARAYANA,JTAEnvironmentBean.xaResourceOrphanFilterClassNames,"
                + "com.arjuna.ats.internal.jta.recovery.arjunacore.JTANodeNameXAResourceOrphanFilter",
        "NARAYANA,CoordinatorEnvironmentBean.asyncCommit,true",
        "NARAYANA,ObjectStoreEnvironmentBean.objectStoreType," + STORE_PACKAGE + "slot.SlotStoreAdaptor",
        "NARAYANA,ObjectStoreEnvironmentBean.objectStoreType," + STORE_PACKAGE + "NullActionStore",
        "NARAYANA,ObjectStoreEnvironmentBean.objectStoreType," + STORE_PACKAGE + "jdbc.JDBCStore"})
    void unsafeSettingIsRefused(Manager manager, String property, String value) throws Exception {
        Map<String, String> properties = new HashMap<>(manager.getRequiredProperties("booking"));
        properties.put(property, value);
        assertContains(property, runCommands(startJvm(manager, "jvm", properties), "register init"));
    }

    @ParameterizedTest
    @CsvSource({"NARAYANA,ObjectStoreEnvironmentBean.objectStoreDir", "ATOMIKOS,com.atomikos.icatch.log_base_dir"})
    void urlIsRefusedAsTheLogDirectory(Manager manager, String property) throws Exception {
        Map<String, String> properties = new HashMap<>(manager.getRequiredProperties("booking"));
        properties.put(property, "s3://bucket/log");
        assertContains("is a URL", runCommands(startJvm(manager, "jvm", properties), "register init"));
        assertFalse(Files.exists(directory.resolve("jvm/s3:")));
    }

    @ParameterizedTest
    @CsvSource({"36,ok", "37,has 37 bytes"})
    void nodeIdentifierMustFitInAnXid(int byteCount, String expectedText) throws Exception {
        Map<String, String> properties = Manager.NARAYANA.getRequiredProperties("n".repeat(byteCount));
        assertContains(expectedText, runCommands(startJvm(Manager.NARAYANA, "jvm", properties), "register init"));
    }

    @Test
    void atomikosNameThatCanBeAPrefixIsRefusedBesideOtherResources() throws Exception {
        ChildProcess jvm = startJvm(Manager.ATOMIKOS, "jvm", Manager.ATOMIKOS.getRequiredProperties("booking-1"));
        assertContains("tm_unique_name is booking-1", runCommands(jvm, "register register-hook init"));
    }

    @ParameterizedTest
    @CsvSource({"ATOMIKOS,SystemException", "NARAYANA,NotSupportedException"})
    void nestedTransactionIsRefused(Manager manager, String exceptionName) throws Exception {
        ChildProcess jvm = startApplication(manager, "jvm", "booking");
        assertEquals("ok", runCommands(jvm, "connect begin write-first"));
        assertContains(exceptionName, runCommands(jvm, "begin"));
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
        runRecoveryScan(manager, "other", otherName);

        startApplication(manager, "jvm", "booking-10");
        waitForOutcome(VALUE);
    }

    /** Narayana reads asyncPrepare once, so a later change of the bean has no effect. */
    @ParameterizedTest
    @CsvSource({"register", "init begin clear-async-prepare register"})
    void asyncPrepareIsRefused(String commands) throws Exception {
        Map<String, String> properties = new HashMap<>(Manager.NARAYANA.getRequiredProperties("async"));
        properties.put("CoordinatorEnvironmentBean.asyncPrepare", "true");
        assertContains("asyncPrepare is true", runCommands(startJvm(Manager.NARAYANA, "jvm", properties), commands));
    }

    @Test
    void objectStoreThatNarayanaHasAlreadyOpenedMustBeXalogs() throws Exception {
        Map<String, String> properties = new HashMap<>(Manager.NARAYANA.getRequiredProperties("early"));
        ChildProcess refusedJvm = startJvm(Manager.NARAYANA, "refused", properties);
        assertContains("Narayana has already opened", runCommands(refusedJvm, "open-store register"));
        properties.put("ObjectStoreEnvironmentBean.objectStoreType", XalogObjectStore.class.getName());
        nodes.add(startNode("second"));
        ChildProcess jvm = startJvm(Manager.NARAYANA, "jvm", properties);
        assertEquals("ok", runCommands(jvm, "open-store register init connect begin write-first write-second commit"));
        waitForOutcome(VALUE);
    }
}
