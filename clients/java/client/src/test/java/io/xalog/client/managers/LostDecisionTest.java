package io.xalog.client.managers;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.xalog.testing.ChildProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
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

    /** The limit on the JVM's file sizes acts like a full volume, on which an empty file can still be written. */
    @ParameterizedTest
    @EnumSource
    void bookingRollsBackIfItsDecisionCannotBeWritten(Manager manager) throws Exception {
        ChildProcess jvm = startApplication(manager, "jvm", "booking");
        assertEquals("ok", runCommands(jvm, "connect begin write-first write-second"));
        ChildProcess.runCommand(List.of("prlimit", "--fsize=0", "--pid=" + jvm.getHandle().pid()),
                directory.resolve("prlimit.log"));
        assertContains("jakarta.transaction.RollbackException", runCommands(jvm, "commit"));
        jvm.close();
        startApplication(manager, "jvm", "booking");
        waitForOutcome(null);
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
