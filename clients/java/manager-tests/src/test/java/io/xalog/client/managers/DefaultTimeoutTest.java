package io.xalog.client.managers;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.xalog.testing.ChildProcess;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/**
 * It waits two minutes for the default timeouts, so it must start first. JUnit orders only classes, so each manager
 * has a subclass.
 */
@Order(1)
abstract class DefaultTimeoutTest extends ApplicationFixture {
    private final Manager manager;

    DefaultTimeoutTest(Manager manager) {
        this.manager = manager;
    }

    @Test
    void onePhaseCommitWithAnUnknownOutcomeThrows() throws Exception {
        ChildProcess jvm = startApplication(manager, "jvm", "booking");
        assertEquals("ok", runCommands(jvm, "connect begin write-first"));
        node.getProcess().sendSignal("STOP");
        assertContains("HeuristicMixedException", runCommands(jvm, "commit"));
        node.restart();
        assertNull(client.get(KEY));
    }
}
