package io.xalog.client.managers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.xalog.client.XalogClient;
import io.xalog.client.XalogSession;
import jakarta.transaction.TransactionManager;
import java.nio.file.Path;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Stream;
import javax.sql.XAConnection;
import org.postgresql.xa.PGXADataSource;

/**
 * Runs a manager with its recovery, and books from many threads after a line on standard input. Each thread counts its
 * bookings on both nodes, and an odd one in PostgreSQL too. It prints "booked INDEX" for each, until its first failure.
 */
final class LoadProcess {
    static final int THREAD_COUNT = 64;

    private LoadProcess() {
    }

    /** Arguments: the manager, its log directory, the JDBC URL, and ENDPOINT=STORE_ID for each node. */
    public static void main(String[] arguments) throws Exception {
        PGXADataSource postgres = new PGXADataSource();
        postgres.setUrl(arguments[2]);
        List<XalogClient> clients = Stream.of(arguments).skip(3).map(node -> node.split("="))
                .map(node -> XalogClient.newBuilder(node[0]).setStoreId(node[1]).build())
                .toList();
        System.setProperty("com.atomikos.icatch.max_actives", "-1");
        TransactionManager manager = Manager.valueOf(arguments[0])
                .start(Path.of(arguments[1]), clients, List.of(postgres.getXAConnection().getXAResource()));
        // Like the Spring Boot starter, which does not wait for the transactions in progress.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> clients.forEach(XalogClient::close)));
        System.out.println("started");
        System.in.read();
        ManagerProcess.connectClients(clients);
        for (int index = 0; index < THREAD_COUNT; index++) {
            int threadIndex = index;
            XAConnection connection = index % 2 == 0 ? null : postgres.getXAConnection();
            new Thread(() -> runBookings(threadIndex, manager, clients, connection)).start();
        }
    }

    private static void runBookings(
            int threadIndex, TransactionManager manager, List<XalogClient> clients, XAConnection connection) {
        try {
            while (true) {
                manager.begin();
                for (XalogClient client : clients) {
                    XalogSession session = client.createSession();
                    manager.getTransaction().enlistResource(session.getXAResource());
                    session.increment(("thread-" + threadIndex).getBytes(UTF_8), 1);
                }
                if (connection != null) {
                    manager.getTransaction().enlistResource(connection.getXAResource());
                    try (Statement insert = connection.getConnection().createStatement()) {
                        insert.execute("INSERT INTO increments VALUES ('thread-" + threadIndex + "')");
                    }
                }
                manager.commit();
                System.out.println("booked " + threadIndex);
            }
        } catch (Exception exception) {
            System.err.println("thread " + threadIndex + " ends after " + exception);
        }
    }
}
