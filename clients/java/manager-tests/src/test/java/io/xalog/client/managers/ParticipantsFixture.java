package io.xalog.client.managers;

import io.xalog.client.NodeFixture;
import io.xalog.client.Retries;
import io.xalog.client.XalogClient;
import io.xalog.client.managers.Booking.Participant;
import io.xalog.testing.ChildProcess;
import io.xalog.testing.PostgresServer;
import io.xalog.testing.XalogNode;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test two nodes and PostgreSQL, each of which counts increments by key. */
abstract class ParticipantsFixture extends NodeFixture {
    final List<String> jvmOptions = new ArrayList<>(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
    List<XalogNode> nodes;
    List<XalogClient> clients;
    PostgresServer postgres;
    /** Unless null, the first entry of each JVM's class path. */
    Path precedingJar;
    private Connection sql;

    @BeforeEach
    void startParticipants() throws Exception {
        nodes = List.of(node, startNode("second"));
        clients = nodes.stream().map(this::createClient).toList();
        postgres = closeAfterTest(new PostgresServer(directory.resolve("postgres"), "shared_buffers=8MB"));
        sql = closeAfterTest(DriverManager.getConnection(postgres.getJdbcUrl()));
        sql.createStatement().execute("CREATE TABLE increments (key text)");
    }

    long queryCount(String tableAndCondition) throws SQLException {
        try (Statement statement = sql.createStatement();
                ResultSet result = statement.executeQuery("SELECT count(*) FROM " + tableAndCondition)) {
            result.next();
            return result.getLong(1);
        }
    }

    long countInDoubtBranches() throws Exception {
        long count = queryCount("pg_prepared_xacts");
        for (XalogClient nodeClient : clients) {
            count += recoverXids(nodeClient.createSession().getXAResource()).size();
        }
        return count;
    }

    long readCounter(Participant participant, String key) throws SQLException {
        if (participant == Participant.POSTGRES) {
            return queryCount("increments WHERE key = '" + key + "'");
        }
        // The node may not have noticed the end of a stopped JVM's connection yet.
        byte[] value = Retries.callTransaction(
                Duration.ofMinutes(1), () -> clients.get(participant.ordinal()).get(encode(key)));
        return value == null ? 0 : ByteBuffer.wrap(value).getLong();
    }

    ChildProcess startJvm(Class<?> mainClass, List<String> arguments) throws IOException {
        List<String> command = ChildProcess.buildJavaCommand(jvmOptions, mainClass, arguments);
        if (precedingJar != null) {
            int index = command.indexOf("-cp") + 1;
            command.set(index, precedingJar + File.pathSeparator + command.get(index));
        }
        return closeAfterTest(new ChildProcess(command, directory.resolve("manager.log")));
    }
}
