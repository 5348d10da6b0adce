package io.xalog.client.managers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.atomikos.icatch.config.Configuration;
import com.atomikos.icatch.jta.UserTransactionManager;
import io.xalog.client.FleetSession;
import io.xalog.client.OutcomeUnknownException;
import io.xalog.client.Retries;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogFleet;
import io.xalog.client.XalogSession;
import io.xalog.client.atomikos.AtomikosResource;
import io.xalog.client.narayana.NarayanaRecoveryHelper;
import io.xalog.testing.HookResource;
import jakarta.transaction.Synchronization;
import jakarta.transaction.TransactionManager;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import javax.sql.XAConnection;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.postgresql.xa.PGXADataSource;

/**
 * A JVM with a manager and a fleet of two stores. Each line of standard input is a command of runCommand, or the
 * steps of one retried transaction, and gets one line "result ...".
 */
final class FleetProcess {
    static final String JDBC_URL_PROPERTY = "xalog.test.jdbcUrl";
    static final String REQUEST_TIMEOUT_PROPERTY = "xalog.test.requestTimeoutSeconds";
    /** Replaces the stores among the arguments. */
    static final String FLEET_FILE_PROPERTY = "xalog.test.fleetFile";
    static final String BOOKING_PREFIX = "booking/";
    private static final byte[] KEY = "key".getBytes(UTF_8);
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);
    private static final int LOAD_THREAD_COUNT = 8;

    private final List<XalogClient> clients = new ArrayList<>();
    private final PGXADataSource postgres = new PGXADataSource();
    private final TransactionManager manager;
    private final XalogFleet fleet;
    private volatile int completionStatus;
    private Exception lastFailure;

    private FleetProcess(Manager kind, List<String> stores) throws Exception {
        for (String store : stores) {
            String[] parts = store.split("=");
            XalogClient.Builder builder = XalogClient.newBuilder(parts[0])
                    .setRequestTimeout(Duration.ofSeconds(Long.getLong(REQUEST_TIMEOUT_PROPERTY, 60)));
            clients.add((parts.length > 1 ? builder.setStoreId(parts[1]) : builder).build());
        }
        String fleetPath = System.getProperty(FLEET_FILE_PROPERTY);
        XalogFleet fileFleet = fleetPath == null ? null : XalogFleet.fromFile(Path.of(fleetPath));
        if (fileFleet != null) {
            clients.addAll(fileFleet.getClients());
        }
        List<XAResource> others = new ArrayList<>();
        if (System.getProperty(JDBC_URL_PROPERTY) != null) {
            postgres.setUrl(System.getProperty(JDBC_URL_PROPERTY));
            others.add(postgres.getXAConnection().getXAResource());
        }
        others.add(new ReadOnlyResource(null));
        others.add(new VetoResource());
        others.add(new FailingResource(null));
        manager = Boolean.getBoolean("xalog.diskless") ? startWithoutSettings(kind)
                : kind.start(Path.of("log"), clients, others);
        fleet = fileFleet == null ? new XalogFleet(clients) : fileFleet;
        if (fileFleet != null && kind == Manager.NARAYANA) {
            NarayanaRecoveryHelper.registerFleet(fleet);
        }
    }

    /** Votes read-only after it has run a check. */
    private static final class ReadOnlyResource extends HookResource {
        private static final long serialVersionUID = 1L;

        ReadOnlyResource(Callable<?> check) {
            super(check, null);
        }

        @Override
        public int prepare(Xid xid) throws XAException {
            super.prepare(xid);
            return XA_RDONLY;
        }
    }

    /** Fails its commit with errorCode, or with an unchecked exception if that is null. */
    private static final class FailingResource extends HookResource {
        private static final long serialVersionUID = 1L;

        private final Integer errorCode;

        FailingResource(Integer errorCode) {
            super(null, null);
            this.errorCode = errorCode;
        }

        @Override
        public void commit(Xid xid, boolean onePhase) throws XAException {
            throw new XAException(Objects.requireNonNull(errorCode));
        }
    }

    private TransactionManager startWithoutSettings(Manager kind) throws Exception {
        if (kind == Manager.NARAYANA) {
            NarayanaRecoveryHelper.registerClients(clients.toArray(new XalogClient[0]));
            return com.arjuna.ats.jta.TransactionManager.transactionManager();
        }
        System.setProperty("com.atomikos.icatch.throw_on_heuristic", "true");
        for (XalogClient client : clients) {
            Configuration.addResource(new AtomikosResource("xalog" + clients.indexOf(client), client));
        }
        UserTransactionManager atomikos = new UserTransactionManager();
        atomikos.init();
        return atomikos;
    }

    /** Arguments: the manager, and ENDPOINT[=STORE_ID] for each store. */
    public static void main(String[] arguments) {
        try {
            FleetProcess process =
                    new FleetProcess(Manager.valueOf(arguments[0]), List.of(arguments).subList(1, arguments.length));
            System.out.println("result started");
            BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
            for (String command = input.readLine(); command != null; command = input.readLine()) {
                System.out.println("result " + process.runCommand(command));
            }
        } catch (Exception exception) {
            exception.printStackTrace();
            System.out.println("result " + exception);
        }
        Runtime.getRuntime().halt(0);
    }

    private String runCommand(String command) {
        switch (command) {
            case "load" -> Stream.generate(() -> new Thread(this::runLoad)).limit(LOAD_THREAD_COUNT)
                    .forEach(Thread::start);
            case "close" -> fleet.close();
            case "reload" -> fleet.reload();
            case "describe-failure" -> {
                return lastFailure.getMessage();
            }
            case "resolve" -> {
                Throwable cause = lastFailure.getSuppressed()[0].getCause();
                return Boolean.toString(fleet.resolveOutcome(((OutcomeUnknownException) cause).getXid()));
            }
            default -> {
                return describeTransaction(List.of(command.split(" ")));
            }
        }
        return "ok";
    }

    private String describeTransaction(List<String> steps) {
        AtomicInteger attemptCount = new AtomicInteger();
        String outcome = "committed";
        try {
            Retries.runTransaction(RETRY_TIMEOUT, () -> {
                attemptCount.incrementAndGet();
                runTransaction(steps);
            });
        } catch (Exception exception) {
            exception.printStackTrace();
            lastFailure = exception;
            outcome = exception.getClass().getSimpleName();
        }
        return outcome + " attempts=" + attemptCount + " status=" + completionStatus;
    }

    /** Prints the key of each booking with "committed" or "failed", and ends after the first failure. */
    private void runLoad() {
        for (boolean isCommitted = true; isCommitted;) {
            String key = BOOKING_PREFIX + UUID.randomUUID();
            isCommitted = describeTransaction(List.of("increment", key)).startsWith("committed");
            System.out.println((isCommitted ? "committed " : "failed ") + key);
        }
    }

    private void runTransaction(List<String> steps) throws Exception {
        FleetSession session = fleet.createSession();
        completionStatus = -1;
        manager.begin();
        try {
            for (String step : steps) {
                runStep(step, session);
            }
        } catch (Exception exception) {
            manager.rollback();
            throw exception;
        }
        manager.commit();
    }

    private void runStep(String step, FleetSession session) throws Exception {
        switch (step) {
            case "increment" -> {
                enlistResource(session.getXAResource());
                fleet.getClients().forEach(client -> session.getSession(client).increment(KEY, 1));
            }
            case "increment-first" -> {
                enlistResource(session.getXAResource());
                session.getSession(fleet.getClients().get(0)).increment(KEY, 1);
            }
            // Without a lock, a store that has been slow votes first, and after its failure no other is asked.
            case "lock" -> clients.forEach(client -> session.getSession(client).get("other".getBytes(UTF_8)));
            case "read-separately" -> {
                XalogSession reader = clients.get(0).createSession();
                enlistResource(reader.getXAResource());
                reader.get("other".getBytes(UTF_8));
            }
            case "insert" -> {
                XAConnection connection = postgres.getXAConnection();
                enlistResource(connection.getXAResource());
                try (Statement statement = connection.getConnection().createStatement()) {
                    statement.execute("INSERT INTO increments VALUES ('key')");
                }
            }
            case "vote-read-only" -> enlistResource(new ReadOnlyResource(() -> {
                System.out.println("result voting");
                return System.in.read();
            }));
            case "XAER_RMFAIL", "XAER_RMERR", "XA_RETRY", "XA_HEURMIX", "XA_RBCOMMFAIL" ->
                    enlistResource(new FailingResource(XAException.class.getField(step).getInt(null)));
            case "unchecked" -> enlistResource(new FailingResource(null));
            case "veto" -> enlistResource(new VetoResource());
            case "crash-in-prepare" -> enlistResource(new HookResource(HookResource.CRASH, null));
            case "crash-in-commit" -> enlistResource(new HookResource(null, HookResource.CRASH));
            case "record-status" -> manager.getTransaction().registerSynchronization(new Synchronization() {
                @Override
                public void beforeCompletion() {
                }

                @Override
                public void afterCompletion(int status) {
                    completionStatus = status;
                }
            });
            default -> clients.forEach(client -> session.getSession(client).put(step.getBytes(UTF_8), KEY));
        }
    }

    private void enlistResource(XAResource resource) throws Exception {
        if (!manager.getTransaction().enlistResource(resource)) {
            throw new IllegalStateException("the manager refused " + resource);
        }
    }
}
