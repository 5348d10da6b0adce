package io.xalog.client.managers;

import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.xalog.testing.ChildProcess;
import io.xalog.testing.XalogNode;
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
    void restartOnAnEmptyDirectoryWarnsOfThePredecessorsBranches(Manager manager) throws Exception {
        crashInBooking(startApplication(manager, "jvm", "booking"), false);
        String expectedWarning =
                recoverXids(resource).get(0) + " may stay in doubt for an operator: a JVM with this manager's name";
        assertLeftToOperator(manager, "empty", expectedWarning);
        runRecoveryScan(manager, "other", "other");
        assertFalse(Files.readString(directory.resolve("other/stderr")).contains(expectedWarning));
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
        Xid siblingXid = crashAndFindFirstBranch(startApplication(manager, "jvm", "booking"));
        XAResource siblingResource = createClient(node).createSession().getXAResource();
        siblingResource.commit(siblingXid, false);
        waitUntil("the commit expires", () -> isUnknown(siblingResource, siblingXid));

        assertLeftToOperator(manager, "jvm", "its outcome may have expired");
    }

    /** The manager may have logged a commit, and reported it although neither node received it. */
    @ParameterizedTest
    @EnumSource
    void copyFromBeforeTheBookingWaitsUntilASiblingIsDecided(Manager manager) throws Exception {
        ChildProcess jvm = startApplication(manager, "jvm", "booking");
        copyLogDirectory();
        Xid siblingXid = crashAndFindFirstBranch(jvm);
        assertLeftToOperator(manager, "copy", recoverXids(resource).get(0)
                + " may stay in doubt for an operator: the decision log has not seen its transaction begin");
        createClient(node).createSession().getXAResource().rollback(siblingXid);
        waitForOutcome(null);
    }

    /** The manager may have committed after the backups, also in a database, and removed its record. */
    @Test
    void branchOfARestoredStoreStaysInDoubt() throws Exception {
        crashInBooking(startApplication(Manager.NARAYANA, "jvm", "booking"), false);
        for (XalogNode target : nodes) {
            target.restoreWithAcceptedLoss();
        }
        useClient(configureClient(nodes.get(1).getEndpoint()));
        assertLeftToOperator(Manager.NARAYANA, "jvm", recoverXids(resource).get(0)
                + " may stay in doubt for an operator: its store has accepted a loss of data");
    }

    @Test
    void rollbackThatARestoredStoreRefusesDelaysNoOtherOrphan() throws Exception {
        Xid siblingXid = crashAndFindFirstBranch(startApplication(Manager.NARAYANA, "jvm", "booking"));
        createClient(node).createSession().getXAResource().rollback(siblingXid);
        nodes.get(1).restoreWithAcceptedLoss();
        useClient(configureClient(nodes.get(1).getEndpoint()));
        Xid refusedXid = recoverXids(resource).get(0);
        // The resolver works in the order of the listing.
        for (int index = 0; recoverXids(resource).indexOf(refusedXid) == index; index++) {
            prepareOrphan(Manager.NARAYANA, "booking", LOG_ID + "/fedcba9876543210", encode("orphan" + index));
        }
        runRecoveryScan(Manager.NARAYANA, "jvm", "booking");
        waitUntil("only the refused branch is in doubt", () -> recoverXids(resource).equals(List.of(refusedXid)));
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
        assertLeftToOperator(manager, directoryName, manager.getRequiredProperties("booking"), expectedWarning);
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

    /** A branch that was prepared meanwhile would need an operator after a crash. */
    @ParameterizedTest
    @EnumSource
    void bookingDoesNotPrepareIfTheLogCannotRecordItsStart(Manager manager) throws Exception {
        ChildProcess jvm = startApplication(manager, "jvm", "booking");
        assertEquals("ok", runCommands(jvm, "register-hook connect fill-volume begin crash-in-prepare write-first"));
        assertContains("jakarta.transaction.RollbackException", runCommands(jvm, "commit"));
        waitForOutcome(null);
    }

    @Test
    void resourcesThatASynchronizationEnlistsDecideWhetherNarayanaNeedsTheLog() throws Exception {
        ChildProcess jvm = startApplication(Manager.NARAYANA, "jvm", "booking");
        assertEquals("ok", runCommands(jvm, "connect fill-volume"));
        assertContains("jakarta.transaction.RollbackException",
                runCommands(jvm, "begin crash-in-prepare write-first-before-completion commit"));
        assertEquals("ok", runCommands(jvm, "begin write-first-before-completion commit"));
        assertArrayEquals(VALUE, client.get(KEY));
    }

    private ChildProcess failDecisionWrite(Manager manager) throws Exception {
        ChildProcess jvm = startApplication(manager, "jvm", "booking");
        assertEquals("ok", runCommands(jvm, "connect begin write-first write-second fill-volume-in-prepare"));
        assertContains("jakarta.transaction.RollbackException", runCommands(jvm, "commit"));
        assertEquals("ok", runCommands(jvm, "check-rollback"));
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
