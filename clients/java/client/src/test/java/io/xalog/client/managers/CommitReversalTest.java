package io.xalog.client.managers;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.xalog.testing.ChildProcess;
import org.junit.jupiter.api.Test;

/** Narayana's first participant answers the commit with XAER_RMERR, which does not show that it has rolled back. */
class CommitReversalTest extends ApplicationFixture {
    private String runBooking(String firstParticipantCommand) throws Exception {
        nodes.add(startNode("second"));
        try (ChildProcess jvm = startApplication(Manager.NARAYANA, "jvm", "booking")) {
            return runCommands(jvm, "connect begin " + firstParticipantCommand + " write-first write-second commit");
        }
    }

    @Test
    void recoveryCommitsTheOtherBranches() throws Exception {
        assertEquals("crashed", runBooking("crash-in-commit-and-fail-in-replay"));
        startApplication(Manager.NARAYANA, "jvm", "booking");
        waitForOutcome(VALUE);
    }

    @Test
    void committingThreadCommitsTheOtherBranches() throws Exception {
        assertContains("HeuristicMixedException", runBooking("fail-in-commit"));
        waitForOutcome(VALUE);
    }
}
