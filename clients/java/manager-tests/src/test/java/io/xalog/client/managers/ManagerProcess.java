package io.xalog.client.managers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.xalog.client.NodeFixture;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogSession;
import io.xalog.client.managers.Booking.Participant;
import io.xalog.client.managers.Booking.Step;
import io.xalog.testing.HookResource;
import jakarta.transaction.TransactionManager;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import javax.sql.XAConnection;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.postgresql.core.BaseConnection;
import org.postgresql.xa.PGXAConnection;
import org.postgresql.xa.PGXADataSource;

/**
 * The JVM that the crash tests kill. It runs a manager with its recovery, and obeys lines on standard input:
 * "book" takes every booking to its step, "resume" lets them continue, and "scan" lets the manager's recovery run for
 * longer than it waits before a rollback. "book-once" finishes one booking. "book-during-copy" takes one to the step
 * between its commits, and copies the log before its decision.
 */
final class ManagerProcess {
    /** Leaves PostgreSQL unregistered, as a pool does until its first use. */
    static final String OMIT_DATABASE_PROPERTY = "xalog.test.omitDatabase";
    /** Answers recovery's commits in PostgreSQL with XAER_RMERR, as pgjdbc 42.7.11 does without autoCommit. */
    static final String FAIL_REPLAY_PROPERTY = "xalog.test.failReplay";
    static final Booking BOOKING_DURING_COPY =
            new Booking(Participant.POSTGRES, Participant.NODE_1, Step.BETWEEN_COMMITS);
    static final Booking REVERSED_BOOKING_DURING_COPY =
            new Booking(Participant.NODE_1, Participant.POSTGRES, Step.BETWEEN_COMMITS);

    private final List<XalogClient> clients;
    private final PGXADataSource postgres = new PGXADataSource();
    private final TransactionManager manager;
    private final Path logFile;
    private final Semaphore pausedBookings = new Semaphore(0);
    private final CountDownLatch resumption = new CountDownLatch(1);
    private final List<Thread> threads = new ArrayList<>();

    private ManagerProcess(String[] arguments) throws Exception {
        postgres.setUrl(arguments[2]);
        logFile = Manager.valueOf(arguments[0]).resolveLogFile(Path.of(arguments[1]));
        clients = Stream.of(arguments[3], arguments[4])
                .map(endpoint -> XalogClient.newBuilder(endpoint).build())
                .toList();
        List<XAResource> others = Boolean.getBoolean(OMIT_DATABASE_PROPERTY)
                ? List.of() : List.of(openRecoveryResource());
        manager = Manager.valueOf(arguments[0]).start(Path.of(arguments[1]), clients, others);
    }

    private XAResource openRecoveryResource() throws SQLException {
        if (!Boolean.getBoolean(FAIL_REPLAY_PROPERTY)) {
            return postgres.getXAConnection().getXAResource();
        }
        return new PGXAConnection(postgres.getConnection().unwrap(BaseConnection.class)) {
            @Override
            public void commit(Xid xid, boolean onePhase) throws XAException {
                throw new XAException(XAException.XAER_RMERR);
            }
        };
    }

    /** Arguments: the manager, its log directory, the JDBC URL and two endpoints. */
    public static void main(String[] arguments) throws Exception {
        ManagerProcess process = new ManagerProcess(arguments);
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        for (String command = input.readLine(); command != null; command = input.readLine()) {
            switch (command) {
                case "book" -> process.startBookings(Booking.listAll(), null);
                case "book-once" -> process.finishOneBooking();
                case "book-during-copy" -> process.startBookings(List.of(BOOKING_DURING_COPY), process::copyLog);
                case "book-reversed-during-copy" ->
                        process.startBookings(List.of(REVERSED_BOOKING_DURING_COPY), process::copyLog);
                case "copy-log" -> process.copyLog();
                case "scan" -> Manager.valueOf(arguments[0]).runScans();
                default -> process.resumeBookings();
            }
            System.out.println("done " + command);
        }
        Runtime.getRuntime().halt(0);
    }

    /** Class loading on a busy machine must not count towards the timeouts. */
    static void connectClients(List<XalogClient> clients) throws Exception {
        for (XalogClient client : clients) {
            NodeFixture.waitUntilConnected(client);
        }
    }

    private Path copyLog() throws IOException {
        return Files.copy(logFile, Path.of(logFile + ".copy"));
    }

    private void finishOneBooking() throws Exception {
        connectClients(clients);
        runBooking(new Booking(Participant.NODE_0, Participant.POSTGRES, null), postgres.getXAConnection(), null);
    }

    /** prepareHook may be null. A booking that pauses between its commits runs it between its prepares. */
    private void startBookings(List<Booking> bookings, Callable<?> prepareHook) throws Exception {
        connectClients(clients);
        for (Booking booking : bookings) {
            XAConnection connection = postgres.getXAConnection();
            Thread thread = new Thread(() -> runBooking(booking, connection, prepareHook));
            threads.add(thread);
            thread.start();
        }
        pausedBookings.acquire(bookings.size());
    }

    private void resumeBookings() throws InterruptedException {
        resumption.countDown();
        for (Thread thread : threads) {
            thread.join();
        }
    }

    private void runBooking(Booking booking, XAConnection connection, Callable<?> prepareHook) {
        Callable<Void> pause = () -> {
            pausedBookings.release();
            resumption.await();
            return null;
        };
        try {
            manager.begin();
            enlistHook(booking.step() == Step.AFTER_DECISION, new HookResource(null, pause));
            incrementCounter(booking.first(), booking.getKey(), connection);
            enlistHook(booking.step() == Step.BETWEEN_COMMITS, new HookResource(prepareHook, pause));
            incrementCounter(booking.second(), booking.getKey(), connection);
            enlistHook(booking.step() == Step.AFTER_PREPARE, new HookResource(pause, null));
            manager.commit();
        } catch (Exception exception) {
            // After the pause, Atomikos reports an unreachable participant as a hazard and leaves it to recovery.
            exception.printStackTrace();
            if (resumption.getCount() != 0) {
                Runtime.getRuntime().halt(1);
            }
        }
    }

    private void enlistHook(boolean isAtStep, HookResource hook) throws Exception {
        if (isAtStep) {
            manager.getTransaction().enlistResource(hook);
        }
    }

    private void incrementCounter(Participant participant, String key, XAConnection connection) throws Exception {
        if (participant == Participant.POSTGRES) {
            manager.getTransaction().enlistResource(connection.getXAResource());
            try (PreparedStatement insert =
                    connection.getConnection().prepareStatement("INSERT INTO increments VALUES (?)")) {
                insert.setString(1, key);
                insert.executeUpdate();
            }
        } else {
            XalogSession session = clients.get(participant.ordinal()).createSession();
            manager.getTransaction().enlistResource(session.getXAResource());
            session.add(key.getBytes(UTF_8), 1);
        }
    }
}
