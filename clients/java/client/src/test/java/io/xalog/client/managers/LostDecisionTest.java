package io.xalog.client.managers;

import static io.xalog.client.KnownBugs.expectFailure;
import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.xalog.testing.ChildProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A manager has no record of a booking, which in most tests has committed on one of its two nodes. */
class LostDecisionTest extends ApplicationFixture {
    @BeforeEach
    void addSecondNode() throws Exception {
        nodes.add(startNode("second"));
    }

    private void copyLogDirectory() throws IOException {
        Path source = directory.resolve("jvm");
        try (Stream<Path> files = Files.walk(source)) {
            for (Path file : files.toList()) {
                Files.copy(file, directory.resolve("copy").resolve(source.relativize(file)));
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void copyFromAnEarlierRunLeavesTheBranchInDoubt(Manager manager) throws Exception {
        startApplication(manager, "jvm", "booking").close();
        copyLogDirectory();
        crashInBooking(startApplication(manager, "jvm", "booking"), true);

        runRecoveryScan(manager, "copy", "booking").close();
        assertEquals(1, recoverXids(resource).size());
        startApplication(manager, "jvm", "booking");
        waitForOutcome(VALUE);
    }

    @ParameterizedTest
    @EnumSource
    void copyFromTheSameRunWaitsForTheSiblingAndCommitsLikeIt(Manager manager) throws Exception {
        ChildProcess jvm = startApplication(manager, "jvm", "booking");
        copyLogDirectory();
        crashInBooking(jvm, true);
        node.kill();

        runRecoveryScan(manager, "copy", "booking");
        assertEquals(1, recoverXids(resource).size());
        node.start();
        waitForOutcome(VALUE);
    }

    @ParameterizedTest
    @EnumSource
    void branchStaysInDoubtIfTheCommitOfItsSiblingHasExpired(Manager manager) throws Exception {
        node = startNode("expiring", "--outcome-retention", "1s");
        nodes.set(0, node);
        ChildProcess jvm = startApplication(manager, "jvm", "booking");
        copyLogDirectory();
        Xid siblingXid = crashAndFindFirstBranch(jvm);
        XAResource siblingResource = createClient(node).createSession().getXAResource();
        siblingResource.commit(siblingXid, false);
        waitUntil("the commit expires", () -> isUnknown(siblingResource, siblingXid));

        assertLeftToOperator(manager, "copy", "its outcome may have expired");
    }

    @Test
    void branchStaysInDoubtIfAnOperatorHasCommittedItsSibling() throws Exception {
        Xid siblingXid = crashAndFindFirstBranch(startApplication(Manager.NARAYANA, "jvm", "booking"));
        node.decideHeuristically("commit", siblingXid.toString());
        assertLeftToOperator(Manager.NARAYANA, "jvm", "an operator has committed it");
    }

    private Xid crashAndFindFirstBranch(ChildProcess jvm) throws Exception {
        crashInBooking(jvm, false);
        return recoverXids(createClient(node).createSession().getXAResource()).get(0);
    }

    private static boolean isUnknown(XAResource target, Xid committedXid) {
        try {
            target.commit(committedXid, false);
            return false;
        } catch (XAException exception) {
            return exception.errorCode == XAException.XAER_NOTA;
        }
    }

    private void assertLeftToOperator(Manager manager, String directoryName, String expectedWarning) throws Exception {
        runRecoveryScan(manager, directoryName, "booking");
        Path output = directory.resolve(directoryName).resolve("stderr");
        waitUntil("the resolver has asked the sibling",
                () -> recoverXids(resource).isEmpty() || Files.readString(output).contains(expectedWarning));
        assertEquals(1, recoverXids(resource).size());
    }

    @Test
    void atomikosRestartsAfterAJvmWithMoreNodesHasSharedItsDirectory() throws Exception {
        crashInBooking(startApplication(Manager.ATOMIKOS, "jvm", "alpha"), true);
        nodes.add(startNode("third"));
        startApplication(Manager.ATOMIKOS, "jvm", "beta");
        nodes.remove(2);
        startApplication(Manager.ATOMIKOS, "jvm", "alpha");
        waitForOutcome(VALUE);
    }

    @Test
    void atomikosWithAnotherNameIgnoresTheLogInACopiedDirectory() throws Exception {
        ChildProcess jvm = startApplication(Manager.ATOMIKOS, "jvm", "alpha");
        copyLogDirectory();
        crashInBooking(jvm, true);

        runRecoveryScan(Manager.ATOMIKOS, "copy", "beta");
        assertEquals(1, recoverXids(resource).size());
    }

    @ParameterizedTest
    @EnumSource
    void jvmsWithDifferentNamesShareADirectory(Manager manager) throws Exception {
        crashInBooking(startApplication(manager, "jvm", "alpha"), true);
        runRecoveryScan(manager, "jvm", "beta");
        assertEquals(1, recoverXids(resource).size());
        startApplication(manager, "jvm", "alpha");
        waitForOutcome(VALUE);
    }

    @ParameterizedTest
    @EnumSource
    void bookingRollsBackIfItsDecisionCannotBeWritten(Manager manager) throws Exception {
        ChildProcess jvm = failDecisionWrite(manager);
        waitForOutcome(null);
        jvm.close();
        startApplication(manager, "jvm", "booking");
        waitForOutcome(null);
    }

    @Test
    void knownBugAtomikosSendsOtherResourcesNoRollbackAfterAFailedWrite() throws Exception {
        String result = runCommands(failDecisionWrite(Manager.ATOMIKOS), "check-rollback");
        expectFailure("atomikos-failed-decision-keeps-locks", () -> assertEquals("ok", result));
    }

    /** The limit on the JVM's file sizes acts like a full volume, on which an empty file can still be written. */
    private ChildProcess failDecisionWrite(Manager manager) throws Exception {
        ChildProcess jvm = startApplication(manager, "jvm", "booking");
        assertEquals("ok", runCommands(jvm, "connect begin write-first write-second observe-rollback"));
        ChildProcess.runCommand(List.of("prlimit", "--fsize=0", "--pid=" + jvm.getHandle().pid()),
                directory.resolve("prlimit.log"));
        assertContains("jakarta.transaction.RollbackException", runCommands(jvm, "commit"));
        return jvm;
    }

    /** Atomikos's recovery takes a branch that has been prepared for max_timeout for an orphan. */
    @Test
    void atomikosDoesNotCommitAfterItsRecoveryHasRolledBack() throws Exception {
        Map<String, String> properties = new HashMap<>(Manager.ATOMIKOS.getRequiredProperties("booking/"));
        properties.putAll(
                Map.of("com.atomikos.icatch.max_timeout", "10000", "com.atomikos.icatch.recovery_delay", "100"));
        ChildProcess jvm = startJvm(Manager.ATOMIKOS, "jvm", properties);
        assertEquals("ok", runCommands(jvm, "register register-hook init connect"));
        assertContains("jakarta.transaction.RollbackException",
                runCommands(jvm, "begin write-first write-second wait-for-rollback-in-prepare commit"));
        waitForOutcome(null);
    }
}
