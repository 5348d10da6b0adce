package io.xalog.client.managers;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.xalog.testing.ChildProcess;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Under Narayana, a database and a node stop together after their votes. */
class JointOutageTest extends ApplicationFixture {
    private ChildProcess jvm;

    /** Returns the result of the commit. The node, which is the second, is then still down. */
    private String commitDuringOutage(String commands) throws Exception {
        nodes.add(startNode("second"));
        Map<String, String> properties = new HashMap<>(Manager.NARAYANA.getRequiredProperties("booking"));
        properties.put(DefaultSettingsProcess.REQUEST_TIMEOUT_PROPERTY, "15");
        jvm = startJvm(Manager.NARAYANA, "jvm", properties);
        assertEquals("paused", runCommands(jvm, "register init connect begin " + commands));
        nodes.get(1).kill();
        Files.createFile(directory.resolve("jvm/resume"));
        return jvm.readUntil("result ");
    }

    private void restartSecondNode() throws Exception {
        nodes.get(1).start();
        useClient(configureClient(nodes.get(1).getEndpoint()));
    }

    @Test
    void callerGetsAMixedOutcomeIfTheDatabaseIsTheFirstParticipant() throws Exception {
        String result = commitDuringOutage("fail-in-commit write-second stop-after-vote commit");
        restartSecondNode();
        nodes.remove(node);
        waitForOutcome(VALUE);
        assertContains("HeuristicMixedException", result);
    }

    @Test
    void callerGetsAMixedOutcomeIfTheNodeIsTheFirstParticipant() throws Exception {
        String result = commitDuringOutage("write-second stop-after-vote commit");
        restartSecondNode();
        nodes.remove(node);
        waitForOutcome(VALUE);
        assertContains("HeuristicMixedException", result);
    }

    @Test
    void branchRollsBackAfterAFailedRollbackOfTheDatabase() throws Exception {
        String result = commitDuringOutage("write-second stop-after-vote fail-in-prepare commit");
        jvm.close();
        restartSecondNode();
        assertEquals(1, recoverXids(resource).size());
        startApplication(Manager.NARAYANA, "jvm", "booking");
        waitForOutcome(null);
        assertContains("jakarta.transaction.RollbackException", result);
    }
}
