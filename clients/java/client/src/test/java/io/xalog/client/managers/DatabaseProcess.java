package io.xalog.client.managers;

import static io.xalog.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.xalog.client.NodeFixture;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogSession;
import jakarta.transaction.Status;
import jakarta.transaction.Transaction;
import jakarta.transaction.TransactionManager;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.FutureTask;
import javax.sql.XAConnection;
import javax.transaction.xa.XAResource;
import org.postgresql.xa.PGXADataSource;

/** Runs the steps of a transaction across a node and PostgreSQL, and prints "result" and its outcome. */
final class DatabaseProcess {
    static final String KEY = "booking";
    private static final int SHORT_TIMEOUT_SECONDS = 10;

    private final XalogClient client;
    private final XAConnection connection;
    /** Stays open, as a pool's statement does when its branch ends. */
    private final Statement statement;
    private final TransactionManager manager;
    private Transaction transaction;

    private DatabaseProcess(Manager managerType, String jdbcUrl, String endpoint) throws Exception {
        PGXADataSource source = new PGXADataSource();
        source.setUrl(jdbcUrl);
        connection = source.getXAConnection();
        statement = connection.getConnection().createStatement();
        client = XalogClient.newBuilder(endpoint).build();
        // Atomikos enlists only a resource that is registered for recovery.
        List<XAResource> others =
                managerType == Manager.ATOMIKOS ? List.of(source.getXAConnection().getXAResource()) : List.of();
        manager = managerType.start(Path.of("log"), List.of(client), others);
        NodeFixture.waitUntilConnected(client);
    }

    /** Arguments: the manager, the JDBC URL, the endpoint and the steps. */
    public static void main(String[] arguments) {
        try {
            DatabaseProcess process = new DatabaseProcess(Manager.valueOf(arguments[0]), arguments[1], arguments[2]);
            for (String step : arguments[3].split(" ")) {
                process.runStep(step);
            }
            System.out.println("result ok");
        } catch (Exception | AssertionError exception) {
            System.out.println("result " + exception);
        }
        Runtime.getRuntime().halt(0);
    }

    private void runStep(String step) throws Exception {
        switch (step) {
            case "set-short-timeout" -> manager.setTransactionTimeout(SHORT_TIMEOUT_SECONDS);
            case "begin" -> {
                manager.begin();
                transaction = manager.getTransaction();
            }
            case "abandon-on-other-thread" -> abandonOnOtherThread();
            case "write-node" -> {
                XalogSession session = client.createSession();
                transaction.enlistResource(session.getXAResource());
                session.add(KEY.getBytes(UTF_8), 1);
            }
            case "enlist-database" -> transaction.enlistResource(connection.getXAResource());
            case "insert" -> statement.executeUpdate("INSERT INTO increments VALUES ('" + KEY + "')");
            case "catch-sql-error" -> assertThrows(SQLException.class, () -> statement.execute("SELECT 1 / 0"));
            case "suspend" -> manager.suspend();
            case "resume" -> manager.resume(transaction);
            case "wait-for-timeout" -> waitForStatus(Status.STATUS_MARKED_ROLLBACK, Status.STATUS_ROLLEDBACK);
            case "wait-for-rollback" -> waitForStatus(Status.STATUS_ROLLEDBACK);
            case "commit" -> manager.commit();
            default -> throw new IllegalArgumentException("unknown step " + step);
        }
    }

    private void abandonOnOtherThread() throws Exception {
        FutureTask<Void> task = new FutureTask<>(() -> {
            runStep("set-short-timeout");
            runStep("begin");
            return null;
        });
        new Thread(task).start();
        task.get();
    }

    private void waitForStatus(Integer... statuses) throws Exception {
        waitUntil("the transaction times out", () -> List.of(statuses).contains(transaction.getStatus()));
    }
}
