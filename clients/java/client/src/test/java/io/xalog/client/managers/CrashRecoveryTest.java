package io.xalog.client.managers;

import static io.xalog.testing.Polling.waitUntil;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.xalog.client.NodeFixture;
import io.xalog.client.XalogClient;
import io.xalog.client.log.DecisionLog;
import io.xalog.client.managers.Booking.Participant;
import io.xalog.client.managers.Booking.Step;
import io.xalog.testing.ChildProcess;
import io.xalog.testing.PostgresServer;
import io.xalog.testing.XalogNode;
import io.xalog.v1.ErrorCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Kills the nodes, the manager's JVM or both with SIGKILL, while bookings across two nodes, and across a node
 * and PostgreSQL, are stopped at each step of the protocol. Only the manager's own recovery finishes them.
 */
class CrashRecoveryTest extends NodeFixture {
    enum Target { NODES, JVM, BOTH }

    private List<XalogNode> nodes;
    private List<XalogClient> clients;
    private PostgresServer postgres;
    private Connection sql;

    @BeforeEach
    void startParticipants() throws Exception {
        nodes = List.of(node, startNode("second"));
        clients = nodes.stream().map(this::createClient).toList();
        postgres = closeAfterTest(new PostgresServer(directory.resolve("postgres"), "shared_buffers=8MB"));
        sql = closeAfterTest(DriverManager.getConnection(postgres.getJdbcUrl()));
        sql.createStatement().execute("CREATE TABLE increments (key text)");
    }

    @ParameterizedTest
    @CsvSource({"ATOMIKOS,NODES", "ATOMIKOS,JVM", "ATOMIKOS,BOTH", "NARAYANA,NODES", "NARAYANA,JVM", "NARAYANA,BOTH"})
    void recoveryFinishesEveryBooking(Manager manager, Target target) throws Exception {
        ChildProcess jvm = startManager(manager);
        runStep(jvm, "book");
        assertBookingsAreAtTheirSteps();

        if (target != Target.NODES) {
            jvm.close();
        }
        if (target != Target.JVM) {
            nodes.forEach(XalogNode::kill);
            if (target == Target.NODES) {
                // The manager gives up on the dead nodes, so that its recovery has to finish.
                runStep(jvm, "resume");
            }
            for (XalogNode killedNode : nodes) {
                killedNode.start();
            }
            clients = nodes.stream().map(this::createClient).toList();
        }
        ChildProcess recoveringJvm = target == Target.NODES ? jvm : startManager(manager);
        waitUntil("no branch is in doubt", () -> {
            recoveringJvm.checkIsAlive();
            return countInDoubtBranches() == 0;
        });

        assertOutcomes(target == Target.NODES);
        if (manager == Manager.NARAYANA) {
            // Narayana cannot learn that a PostgreSQL branch committed before the crash, so that record stays.
            long expectedRecordCount = target == Target.NODES ? 0 : 1;
            waitUntil("Narayana's log has " + expectedRecordCount + " records",
                    () -> countNarayanaRecords() == expectedRecordCount);
        }
    }

    @ParameterizedTest
    @CsvSource({"ATOMIKOS", "NARAYANA"})
    void recoveryOfOtherParticipantsContinuesWhileOneNodeIsDown(Manager manager) throws Exception {
        ChildProcess jvm = startManager(manager);
        runStep(jvm, "book");
        jvm.close();
        node.kill();
        clients = List.of(clients.get(1));
        startManager(manager);
        Booking blockedBooking = new Booking(Participant.NODE_0, Participant.NODE_1, Step.AFTER_PREPARE);
        waitUntil("one branch is in doubt on the second node and PostgreSQL", () -> countInDoubtBranches() == 1);
        // It has no record, and its sibling on the stopped node may have committed.
        assertError(ErrorCode.ERROR_CODE_LOCK_CONFLICT, () -> clients.get(0).get(encode(blockedBooking.getKey())));

        node.start();
        clients = nodes.stream().map(this::createClient).toList();
        waitUntil("no branch is in doubt", () -> countInDoubtBranches() == 0);
        assertOutcomes(false);
    }

    private void assertOutcomes(boolean areAllDecided) throws SQLException {
        for (Booking booking : Booking.listAll()) {
            long expectedCount = booking.step() == Step.AFTER_PREPARE && !areAllDecided ? 0 : 1;
            assertEquals(expectedCount, readCounter(booking.first(), booking), "first of " + booking);
            assertEquals(expectedCount, readCounter(booking.second(), booking), "second of " + booking);
        }
    }

    private void assertBookingsAreAtTheirSteps() throws Exception {
        assertEquals(15, countInDoubtBranches());
        for (Booking booking : Booking.listAll()) {
            if (booking.step() == Step.BETWEEN_COMMITS) {
                assertEquals(1, readCounter(booking.first(), booking), "first of " + booking);
            }
        }
    }

    private ChildProcess startManager(Manager manager) throws IOException {
        List<String> arguments = List.of(manager.name(), directory.resolve("log").toString(), postgres.getJdbcUrl(),
                nodes.get(0).getEndpoint(), nodes.get(1).getEndpoint());
        List<String> command = ChildProcess.buildJavaCommand(
                List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"), ManagerProcess.class, arguments);
        return closeAfterTest(new ChildProcess(command, directory.resolve("manager.log")));
    }

    private static void runStep(ChildProcess jvm, String command) throws IOException {
        jvm.writeLine(command);
        jvm.readUntil("done " + command);
    }

    private long queryCount(String tableAndCondition) throws SQLException {
        try (Statement statement = sql.createStatement();
                ResultSet result = statement.executeQuery("SELECT count(*) FROM " + tableAndCondition)) {
            result.next();
            return result.getLong(1);
        }
    }

    private long countInDoubtBranches() throws Exception {
        long count = queryCount("pg_prepared_xacts");
        for (XalogClient nodeClient : clients) {
            count += recoverXids(nodeClient.createSession().getXAResource()).size();
        }
        return count;
    }

    private long readCounter(Participant participant, Booking booking) throws SQLException {
        if (participant == Participant.POSTGRES) {
            return queryCount("increments WHERE key = '" + booking.getKey() + "'");
        }
        byte[] value = clients.get(participant.ordinal()).get(encode(booking.getKey()));
        return value == null ? 0 : ByteBuffer.wrap(value).getLong();
    }

    /** Reads a copy, because the manager has locked its log. */
    private long countNarayanaRecords() throws IOException {
        Path copy = Files.copy(DecisionLog.resolveFile(directory.resolve("log"), "test"),
                directory.resolve("log-copy"), REPLACE_EXISTING);
        try (DecisionLog log = DecisionLog.openLog(copy)) {
            return log.listRecords("object/").size();
        }
    }
}
