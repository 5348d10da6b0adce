package io.xalog.client.managers;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.xalog.testing.ChildProcess;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An interruption must neither block a manager's thread nor change the outcome of its commit. */
class InterruptionTest extends ApplicationFixture {
    @ParameterizedTest
    @CsvSource({"ATOMIKOS,1", "ATOMIKOS,2", "NARAYANA,1", "NARAYANA,2"})
    void interruptedThreadCommitsAndKeepsItsStatus(Manager manager, int nodeCount) throws Exception {
        if (nodeCount == 2) {
            nodes.add(startNode("second"));
        }
        String writes = nodeCount == 2 ? "write-first write-second" : "write-first";
        assertEquals("ok", runCommands(startApplication(manager, "jvm", "booking"),
                "connect begin " + writes + " interrupt commit check-interrupt-status"));
        waitForOutcome(VALUE);
    }

    @Test
    void atomikosClosesWhileItsNodesAreScanned() throws Exception {
        Map<String, String> properties = new HashMap<>(Manager.ATOMIKOS.getRequiredProperties("booking"));
        properties.put("com.atomikos.icatch.recovery_delay", "100");
        ChildProcess jvm = startJvm(Manager.ATOMIKOS, "jvm", properties);
        assertEquals("ok", assertTimeoutPreemptively(Duration.ofMinutes(2),
                () -> runCommands(jvm, "register init connect close-beside-scans")));
    }

    @Test
    void interruptedAtomikosCommitReturnsWhileTheNodeIsDown() throws Exception {
        nodes.add(startNode("second"));
        Map<String, String> properties = new HashMap<>(Manager.ATOMIKOS.getRequiredProperties("booking"));
        properties.put(DefaultSettingsProcess.REQUEST_TIMEOUT_PROPERTY, "15");
        ChildProcess jvm = startJvm(Manager.ATOMIKOS, "jvm", properties);
        assertEquals("ok", runCommands(jvm, "register init connect begin write-first write-second"));
        nodes.get(1).getProcess().sendSignal("STOP");
        assertContains("Exception", runCommands(jvm, "interrupt commit"));
        nodes.get(1).restart();
        waitForOutcome(null);
    }
}
