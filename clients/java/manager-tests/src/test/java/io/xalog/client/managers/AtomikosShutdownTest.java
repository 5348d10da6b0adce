package io.xalog.client.managers;

import static io.xalog.client.managers.ApplicationFixture.assertContains;
import static io.xalog.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.atomikos.icatch.CompositeTransactionManager;
import com.atomikos.icatch.config.Configuration;
import com.atomikos.icatch.config.UserTransactionServiceImp;
import com.atomikos.icatch.imp.CoordinatorImp;
import com.atomikos.icatch.jta.UserTransactionManager;
import com.atomikos.jdbc.AtomikosDataSourceBean;
import io.xalog.client.NodeFixture;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogSession;
import io.xalog.client.atomikos.AtomikosResource;
import io.xalog.client.managers.Booking.Participant;
import jakarta.transaction.Synchronization;
import jakarta.transaction.Transaction;
import java.lang.reflect.Field;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.postgresql.xa.PGXADataSource;

/** Atomikos's shutdown discards the settings that the application has passed to it. */
class AtomikosShutdownTest extends ParticipantsFixture {
    private static final String KEY = "booking";

    @Test
    void failedCommitThatOutlastsTheShutdownThrows() throws Exception {
        List<String> arguments = List.of(node.getEndpoint(), postgres.getJdbcUrl());
        String result = startJvm(ShutdownProcess.class, arguments).readUntil("result ");
        assertEquals(0, readCounter(Participant.NODE_0, KEY));
        assertContains("jakarta.transaction.HeuristicMixedException", result);
    }

    @Test
    void forcedShutdownStopsAtomikosWhileATransactionBegins() throws Exception {
        String result = startJvm(BeginProcess.class, List.of(node.getEndpoint())).readUntil("result ");
        assertContains("Atomikos has stopped", result);
    }

    private static void startAtomikos(XalogClient client) {
        Configuration.addResource(new AtomikosResource("xalog", client));
        Properties settings = new Properties();
        Map.of("tm_unique_name", "test/", "throw_on_heuristic", "true", "default_jta_timeout", "300000")
                .forEach((name, value) -> settings.setProperty("com.atomikos.icatch." + name, value));
        new UserTransactionServiceImp(settings).init();
    }

    /** Argument: the endpoint. Begins a transaction while the shutdown iterates over two others. */
    static final class BeginProcess {
        public static void main(String[] arguments) throws Exception {
            XalogClient client = XalogClient.newBuilder(arguments[0]).build();
            NodeFixture.waitUntilConnected(client);
            startAtomikos(client);
            FutureTask<Void> shutdown = new FutureTask<>(() -> Configuration.shutdown(true), null);
            synchronized (createCoordinatorLock()) {
                synchronized (createCoordinatorLock()) {
                    new Thread(shutdown).start();
                    waitUntil("the shutdown waits for a coordinator", () -> Thread.getAllStackTraces().values().stream()
                            .flatMap(Stream::of).anyMatch(frame -> frame.getMethodName().equals("dispose")));
                    createCoordinatorLock();
                }
            }
            Throwable failure = assertThrows(ExecutionException.class, shutdown::get).getCause();
            System.out.println("result " + failure);
            Runtime.getRuntime().halt(0);
        }

        /** Begins and suspends a transaction, and returns the monitor that the shutdown needs to dispose of it. */
        private static Object createCoordinatorLock() throws ReflectiveOperationException {
            CompositeTransactionManager manager = Configuration.getCompositeTransactionManager();
            Object coordinator = manager.createCompositeTransaction(300_000).getCompositeCoordinator();
            manager.suspend();
            Field field = CoordinatorImp.class.getDeclaredField("fsm_");
            field.setAccessible(true);
            return field.get(coordinator);
        }
    }

    /** Arguments: the endpoint and the JDBC URL. Prints "result" and the outcome of the commit. */
    static final class ShutdownProcess {
        public static void main(String[] arguments) {
            try {
                commitDuringShutdown(beginFailingBooking(arguments[0], arguments[1]));
                System.out.println("result committed");
            } catch (Exception | AssertionError exception) {
                System.out.println("result " + exception);
            }
            Runtime.getRuntime().halt(0);
        }

        /** The booking has lost its connection to PostgreSQL, so that branch fails its prepare and its rollback. */
        private static Transaction beginFailingBooking(String endpoint, String jdbcUrl) throws Exception {
            XalogClient client = XalogClient.newBuilder(endpoint).build();
            NodeFixture.waitUntilConnected(client);
            startAtomikos(client);
            PGXADataSource source = new PGXADataSource();
            source.setUrl(jdbcUrl);
            AtomikosDataSourceBean pool = new AtomikosDataSourceBean();
            pool.setUniqueResourceName("pool");
            pool.setXaDataSource(source);
            UserTransactionManager manager = new UserTransactionManager();
            manager.begin();
            XalogSession session = client.createSession();
            manager.getTransaction().enlistResource(session.getXAResource());
            session.add(KEY.getBytes(UTF_8), 1);
            try (Connection connection = pool.getConnection()) {
                connection.createStatement().execute("INSERT INTO increments VALUES ('" + KEY + "')");
            }
            source.getConnection().createStatement().execute("SELECT pg_terminate_backend(pid, 60000)"
                    + " FROM pg_stat_activity WHERE state = 'idle in transaction'");
            return manager.getTransaction();
        }

        /** Holds the lock of Configuration, as a shutdown does, until the commit waits to read throw_on_heuristic. */
        private static void commitDuringShutdown(Transaction transaction) throws Exception {
            CompletableFuture<Void> completion = new CompletableFuture<>();
            CompletableFuture<Void> lockAcquisition = new CompletableFuture<>();
            transaction.registerSynchronization(new Synchronization() {
                @Override
                public void beforeCompletion() {
                }

                @Override
                public void afterCompletion(int status) {
                    completion.complete(null);
                    lockAcquisition.join();
                }
            });
            FutureTask<Void> commit = new FutureTask<>(() -> {
                transaction.commit();
                return null;
            });
            Thread commitThread = new Thread(commit);
            commitThread.start();
            waitUntil("the transaction has completed", completion::isDone);
            synchronized (Configuration.class) {
                lockAcquisition.complete(null);
                waitUntil("the commit reads throw_on_heuristic", () -> Stream.of(commitThread.getStackTrace())
                        .anyMatch(frame -> frame.getMethodName().equals("throwOnHeuristic")));
                Configuration.shutdown(true);
            }
            commit.get();
        }
    }
}
