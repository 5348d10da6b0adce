package io.xalog.client.managers;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.xalog.testing.ChildProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The first node's disk is replaced while the JVM is stopped, so only the manager's log remembers the store. */
class ReplacedDiskTest extends ApplicationFixture {
    private void bookAndKillJvmAndNode(Manager manager) throws Exception {
        nodes.add(startNode("second"));
        try (ChildProcess jvm = startApplication(manager, "jvm", "booking")) {
            assertEquals("ok", runCommands(jvm, "connect begin write-first write-second commit"));
        }
        node.kill();
        Files.move(node.getDataDirectory(), directory.resolve("current"));
    }

    /** A client may have connected before its registration. */
    @ParameterizedTest
    @CsvSource({"ATOMIKOS,register init", "NARAYANA,register init", "NARAYANA,connect register init"})
    void oldDiskIsRefusedUntilTheLossIsAccepted(Manager manager, String startCommands) throws Exception {
        Path oldDisk = directory.resolve("old");
        node.kill();
        ChildProcess.runCommand(List.of("cp", "-a", node.getDataDirectory().toString(), oldDisk.toString()),
                directory.resolve("cp.log"));
        node.start();
        bookAndKillJvmAndNode(manager);
        Files.move(oldDisk, node.getDataDirectory());
        node.start();

        Map<String, String> properties = new HashMap<>(manager.getRequiredProperties("booking"));
        try (ChildProcess jvm = startJvm(manager, "jvm", properties)) {
            String refusal = runCommands(jvm, startCommands + " read-first");
            assertContains("STALE_STORE", refusal);
            properties.put("xalog.acceptDataLoss", refusal.split("-Dxalog.acceptDataLoss=")[1]);
        }
        // The store itself is not marked, because the log's point may be from another copy.
        assertNull(createClient(node).get(KEY));
        try (ChildProcess jvm = startJvm(manager, "jvm", properties)) {
            assertContains("xalog accept-data-loss", runCommands(jvm, startCommands + " read-first"));
        }
        node.acceptDataLoss();
        assertEquals("ok", runCommands(startJvm(manager, "jvm", properties), startCommands + " read-first"));
    }

    /** It lists no branch, so Atomikos would delete the node's undelivered decisions. */
    @ParameterizedTest
    @EnumSource
    void emptyStoreIsRefusedWithoutAPinnedId(Manager manager) throws Exception {
        bookAndKillJvmAndNode(manager);
        node.createStore();
        node.start();
        assertContains("pin the new store's ID",
                runCommands(startApplication(manager, "jvm", "booking"), "read-first"));
    }
}
