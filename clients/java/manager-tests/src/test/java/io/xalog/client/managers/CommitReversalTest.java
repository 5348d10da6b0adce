package io.xalog.client.managers;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.xalog.testing.ChildProcess;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Narayana's first participant refuses the commit. XAER_RMERR does not show that it has rolled back. */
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

    /** Returns the result of a commit whose first branch an operator has rolled back. */
    private String commitAfterOperatorRollback(boolean haltsInRollback, String secondDecision) throws Exception {
        nodes.add(startNode("second"));
        List<String> command = ChildProcess.buildJavaCommand(List.of("-XX:TieredStopAtLevel=1"), ReversalProcess.class,
                List.of(Boolean.toString(haltsInRollback), node.getEndpoint(), nodes.get(1).getEndpoint()));
        try (ChildProcess jvm = new ChildProcess(command, directory.resolve("jvm/stderr"))) {
            assertEquals("paused", jvm.readUntil("result "));
            node.decideHeuristically("rollback", recoverXids(resource).get(0).toString());
            useClient(configureClient(nodes.get(1).getEndpoint()));
            if (secondDecision != null) {
                nodes.get(1).decideHeuristically(secondDecision, recoverXids(resource).get(0).toString());
            }
            jvm.writeLine("");
            return jvm.readUntil("result ");
        }
    }

    @Test
    void recoveryFinishesAReversalThatACrashInterrupted() throws Exception {
        assertEquals("crashed", commitAfterOperatorRollback(true, null));
        startApplication(Manager.NARAYANA, "jvm", "test");
        nodes.remove(node);
        waitForOutcome(null);
    }

    @Test
    void reversalReportsABranchThatAnOperatorHasCommitted() throws Exception {
        assertContains("HeuristicMixedException", commitAfterOperatorRollback(false, "commit"));
    }
}
