package io.xalog.client.managers;

import static io.xalog.client.managers.EmbeddedSources.createEmbeddedSource;
import static io.xalog.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.arjuna.ats.arjuna.coordinator.BasicAction;
import com.arjuna.ats.arjuna.coordinator.TwoPhaseCoordinator;
import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionSynchronizationRegistryImple;
import com.arjuna.ats.internal.jta.transaction.arjunacore.jca.SubordinateTransaction;
import com.arjuna.ats.internal.jta.transaction.arjunacore.jca.SubordinationManager;
import com.arjuna.ats.jdbc.TransactionalDriver;
import com.atomikos.datasource.ResourceException;
import com.atomikos.datasource.xa.jdbc.JdbcTransactionalResource;
import com.atomikos.icatch.CompositeTransaction;
import com.atomikos.icatch.Participant;
import com.atomikos.icatch.Propagation;
import com.atomikos.icatch.config.Configuration;
import com.atomikos.icatch.imp.CompositeTransactionAdaptor;
import com.atomikos.icatch.imp.CoordinatorImp;
import com.atomikos.icatch.jta.TransactionManagerImp;
import com.atomikos.jdbc.AtomikosDataSourceBean;
import io.agroal.api.AgroalDataSource;
import io.agroal.api.configuration.AgroalConnectionPoolConfiguration.TransactionRequirement;
import io.agroal.api.configuration.supplier.AgroalDataSourceConfigurationSupplier;
import io.agroal.api.security.NamePrincipal;
import io.agroal.api.transaction.TransactionIntegration;
import io.agroal.narayana.NarayanaTransactionIntegration;
import io.xalog.client.NodeFixture;
import io.xalog.client.RetriedSteps;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogSession;
import io.xalog.client.XalogXid;
import io.xalog.client.managers.ForwardingResource.Readable;
import io.xalog.client.narayana.AgroalIntegration;
import io.xalog.client.narayana.NarayanaRecoveryHelper;
import io.xalog.testing.HookResource;
import jakarta.transaction.HeuristicMixedException;
import jakarta.transaction.RollbackException;
import jakarta.transaction.Status;
import jakarta.transaction.Synchronization;
import jakarta.transaction.SystemException;
import jakarta.transaction.Transaction;
import jakarta.transaction.TransactionManager;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.sql.ConnectionEventListener;
import javax.sql.XAConnection;
import javax.sql.XADataSource;
import javax.transaction.xa.XAResource;
import org.apache.tomcat.dbcp.dbcp2.managed.BasicManagedDataSource;
import org.hibernate.SessionFactory;
import org.junit.jupiter.api.function.Executable;
import org.postgresql.Driver;
import org.postgresql.core.BaseConnection;
import org.postgresql.xa.PGXAConnection;
import org.postgresql.xa.PGXADataSource;

/** Runs the steps of a transaction across a node and PostgreSQL, and prints "result" and its outcome. */
final class DatabaseProcess {
    static final String KEY = "booking";
    private static final String INSERT_SQL = "INSERT INTO increments VALUES ('" + KEY + "')";
    private static final XalogXid FOREIGN_XID = new XalogXid(1, KEY.getBytes(UTF_8), new byte[] {1});
    private static final int SHORT_TIMEOUT_SECONDS = 5;

    private final PGXADataSource source = new PGXADataSource();
    private final XalogClient client;
    private final XAConnection connection;
    /** Stays open, as a pool's statement does when its branch ends. */
    private Statement statement;
    private final TransactionManager manager;
    private final BasicManagedDataSource dbcpPool = new BasicManagedDataSource();
    private Transaction transaction;
    private AgroalDataSource agroalPool;
    private AtomikosDataSourceBean lastAtomikosPool;
    private Connection pooledConnection;
    /** The driver would close it once it is unreachable. */
    private Connection blockingConnection;
    private XAConnection otherConnection;
    private Class<?> providerClass = PGXADataSource.class;
    private int maxPoolSize = 8;
    private int borrowTimeoutSeconds = 30;
    private boolean isRecoveryEnabled = true;
    private boolean isAutoCommitEnabled = true;
    private TransactionRequirement transactionRequirement = TransactionRequirement.OFF;
    private String initialSql = "";
    private Thread poolCloser;
    private SessionFactory hibernateFactory;

    private DatabaseProcess(Manager managerType, String jdbcUrl, String endpoint, String steps) throws Exception {
        source.setUrl(jdbcUrl);
        source.setApplicationName("process-" + ProcessHandle.current().pid());
        connection = source.getXAConnection();
        statement = connection.getConnection().createStatement();
        client = XalogClient.newBuilder(endpoint).build();
        // Atomikos enlists only a resource that is registered for recovery.
        List<XAResource> others = List.of();
        if (managerType == Manager.ATOMIKOS && !steps.contains("register-databases")) {
            others = List.of(source.getXAConnection().getXAResource(), new SuspendableResource(),
                    new ForwardingResource(null), new Readable(connection.getXAResource()));
        }
        if (steps.contains("enlist-unreplicated")) {
            others = List.of(new UnreplicatedResource(source.getXAConnection().getXAResource()));
        }
        if (steps.contains("enlist-failing-commit")) {
            XAConnection other = source.getXAConnection();
            Statement otherStatement = other.getConnection().createStatement();
            others = List.of(new FailingCommitResource(other.getXAResource(), otherStatement));
        }
        if (steps.contains("wait-for-scan")) {
            others = List.of(new ScanReporter(source.getXAConnection()));
        }
        if (steps.contains("register-blocked-resource")) {
            others = List.of(new QueryingScanResource(source.getXAConnection(), "SELECT pg_advisory_xact_lock(1)"),
                    source.getXAConnection().getXAResource());
        }
        if (steps.contains("register-without-auto-commit")) {
            others = List.of(new QueryingScanResource(source.getXAConnection(), "SELECT 1"));
        }
        manager = managerType.start(Path.of("log"), List.of(client), others);
        dbcpPool.setTransactionManager(manager);
        dbcpPool.setXaDataSourceInstance(source);
        NodeFixture.waitUntilConnected(client);
    }

    /** Arguments: the manager, the JDBC URL, the endpoint and the steps. */
    public static void main(String[] arguments) {
        try {
            DatabaseProcess process =
                    new DatabaseProcess(Manager.valueOf(arguments[0]), arguments[1], arguments[2], arguments[3]);
            for (String step : arguments[3].split(" ")) {
                process.runStep(step);
            }
            System.out.println("result ok");
        } catch (Exception | AssertionError exception) {
            System.out.println(
                    "result " + Stream.<Throwable>iterate(exception, Objects::nonNull, Throwable::getCause).toList());
        }
        Runtime.getRuntime().halt(0);
    }

    /** "interpose-A" runs the step A in an interposed synchronization. "sql:A" executes A, with ~ for a space. */
    private void runStep(String step) throws Exception {
        if (step.startsWith("interpose-")) {
            runBeforeCompletion(() -> runStep(step.substring("interpose-".length())));
            return;
        }
        if (step.startsWith("retry:")) {
            RetriedSteps.runSteps(manager, step.substring("retry:".length()).split(","), this::runStep);
            return;
        }
        if (step.startsWith("sql:")) {
            statement.execute(step.substring("sql:".length()).replace('~', ' '));
            return;
        }
        switch (step) {
            case "set-short-timeout" -> manager.setTransactionTimeout(SHORT_TIMEOUT_SECONDS);
            case "set-short-borrow-timeout" -> borrowTimeoutSeconds = SHORT_TIMEOUT_SECONDS;
            case "set-long-timeout" -> manager.setTransactionTimeout(600);
            case "begin" -> {
                manager.begin();
                transaction = manager.getTransaction();
            }
            case "import" -> {
                manager.resume(SubordinationManager.getTransactionImporter().importTransaction(FOREIGN_XID));
                transaction = manager.getTransaction();
            }
            case "import-into-atomikos" -> importIntoAtomikos();
            case "commit-imported" -> commitImportedTransaction();
            case "abandon-on-other-thread" -> abandonOnOtherThread();
            case "write-node" -> {
                XalogSession session = client.createSession();
                transaction.enlistResource(session.getXAResource());
                session.add(KEY.getBytes(UTF_8), 1);
            }
            case "enlist-database" -> transaction.enlistResource(connection.getXAResource());
            case "enlist-wrapped-database" ->
                    transaction.enlistResource(new Readable(new Readable(connection.getXAResource())));
            case "enlist-opaque-wrapper" -> {
                XAResource target = connection.getXAResource();
                transaction.enlistResource(new ForwardingResource(() -> target));
            }
            case "enlist-unreplicated" ->
                    transaction.enlistResource(new UnreplicatedResource(connection.getXAResource()));
            case "delay-hazard" -> HazardDelay.addToCurrentTransaction();
            case "add-pool-listener" -> connection.addConnectionEventListener((ConnectionEventListener)
                    Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {ConnectionEventListener.class},
                            (proxy, method, arguments) -> null));
            case "trust-classes" -> System.setProperty("xalog.trustedResources",
                    ForwardingResource.class.getName() + ", " + OtherDataSource.OtherConnection.class.getName());
            case "use-other-driver" -> providerClass = OtherDataSource.class;
            case "use-plain-driver" -> providerClass = Driver.class;
            case "use-one-connection" -> maxPoolSize = 1;
            case "create-strict-agroal-pool" -> {
                transactionRequirement = TransactionRequirement.STRICT;
                agroalPool = createAgroalPool(AgroalIntegration.createIntegration());
            }
            case "initialize-marker-class" -> new StartupMarker();
            case "disable-recovery" -> isRecoveryEnabled = false;
            case "bypass-pool" -> statement = statement.getConnection().unwrap(BaseConnection.class).createStatement();
            case "fill-pool" -> {
                try (Connection first = agroalPool.getConnection(); Connection second = agroalPool.getConnection()) {
                    assertNotSame(first, second);
                }
            }
            case "close-pool" -> agroalPool.close();
            case "close-pool-in-commit" -> transaction.enlistResource(new HookResource(null, this::startPoolClose));
            case "wait-for-pool-close" -> poolCloser.join();
            case "crash-in-commit" -> transaction.enlistResource(new HookResource(null, HookResource.CRASH));
            case "crash-in-prepare" -> transaction.enlistResource(new HookResource(HookResource.CRASH, null));
            case "finish-first-scan" -> NarayanaRecoveryHelper.finishFirstScan();
            case "disconnect" -> terminateOtherConnections();
            case "register-databases" -> registerDatabases();
            case "disconnect-in-commit" ->
                    transaction.enlistResource(new HookResource(null, this::terminateOtherConnections));
            case "commit-with-paused-backend" -> commitWithPausedBackend();
            case "borrow-with-paused-backend" -> borrowWithPausedBackend();
            case "report-borrow-with-silent-login" -> System.out.println("result " + tryBorrowWithSilentLogin());
            case "pause-backend-during-abort" -> pauseBackendUntil("assert-no-network-timeout");
            case "pause-backend-during-rollback" -> pauseBackendUntil("rollback-with-any-error");
            case "pause-backend-during-borrow" -> pauseBackendUntil("report-second-borrow");
            case "report-insert-with-paused-backend" -> System.out.println("result " + tryInsertWithPausedBackend());
            case "report-second-borrow" -> System.out.println("result " + trySecondBorrow());
            case "rollback-with-any-error" -> {
                try {
                    manager.rollback();
                } catch (SystemException expected) {
                    // The branch's connection is closed.
                }
            }
            case "commit-with-network-timeout" -> commitWithNetworkTimeout();
            case "assert-no-network-timeout" -> assertEquals(0, statement.getConnection().getNetworkTimeout());
            case "print-timeout-in-prepare" -> {
                Connection physical = statement.getConnection().unwrap(BaseConnection.class);
                transaction.enlistResource(new HookResource(() -> {
                    System.out.println("result " + physical.getNetworkTimeout());
                    return null;
                }, null));
            }
            case "commit-by-hand" -> decideByHand("COMMIT");
            case "roll-back-by-hand" -> decideByHand("ROLLBACK");
            case "print-completion" -> printCompletionStatus();
            case "open-factory" -> hibernateFactory = new org.hibernate.cfg.Configuration()
                    .setProperty("hibernate.connection.url", source.getUrl())
                    .setProperty("hibernate.connection.username", source.getUser()).buildSessionFactory();
            case "close-factory" -> hibernateFactory.close();
            case "fail-direct-join" -> failDirectJoin();
            case "commit-with-any-hazard" -> {
                try {
                    manager.commit();
                } catch (HeuristicMixedException expected) {
                    // The driver's error code depends on whether it has read the server's last message.
                }
            }
            case "catch-rollback" -> assertThrows(RollbackException.class, manager::commit);
            case "enlist-proxy" -> transaction.enlistResource(createProxy(connection.getXAResource()));
            case "enlist-h2", "enlist-derby" ->
                    transaction.enlistResource(createEmbeddedSource(step).getXAConnection().getXAResource());
            case "enlist-other-driver" -> transaction.enlistResource(
                    new PGXAConnection(statement.getConnection().unwrap(BaseConnection.class)) { });
            case "catch-sql-error-in-last-synchronization" ->
                    runBeforeCompletion(() -> runBeforeCompletion(() -> runStep("catch-sql-error")));
            case "insert" -> statement.executeUpdate(INSERT_SQL);
            case "catch-insert-error" -> assertThrows(SQLException.class, () -> runStep("insert"));
            case "catch-creation-error" -> assertThrows(SQLException.class, statement.getConnection()::createStatement);
            case "catch-blocked-error" -> catchBlockedStatementError();
            case "borrow-from-dbcp" -> useConnection(dbcpPool.getConnection());
            case "borrow-from-atomikos" -> {
                PGXADataSource poolSource = providerClass == OtherDataSource.class ? new OtherDataSource() : source;
                poolSource.setUrl(source.getUrl());
                poolSource.setUser(source.getUser());
                lastAtomikosPool = createAtomikosPool(poolSource);
                lastAtomikosPool.setBorrowConnectionTimeout(borrowTimeoutSeconds);
                runStep("borrow-again-from-atomikos");
            }
            case "borrow-again-from-atomikos" -> useConnection(lastAtomikosPool.getConnection());
            case "borrow-from-atomikos-h2" ->
                    useConnection(createAtomikosPool(createEmbeddedSource(step)).getConnection());
            case "borrow-from-driver" -> useConnection(connectThroughTransactionalDriver());
            case "borrow-from-agroal" -> useConnection(agroalPool.getConnection());
            case "catch-borrow-error" -> assertThrows(SQLException.class, agroalPool::getConnection);
            case "create-agroal-pool" -> {
                agroalPool = createAgroalPool(AgroalIntegration.createIntegration());
                // A transaction with a short timeout must not have to open the first connection.
                agroalPool.getConnection().close();
            }
            case "create-plain-agroal-pool" -> agroalPool = createAgroalPool(
                    new NarayanaTransactionIntegration(manager, new TransactionSynchronizationRegistryImple()));
            case "race-timeouts" -> RollbackRace.checkAtomicity(manager, agroalPool, TwoPhaseCoordinator::cancel);
            case "race-rollback-only" -> RollbackRace.checkAtomicity(manager, agroalPool, BasicAction::preventCommit);
            case "enlist-suspendable" -> transaction.enlistResource(new SuspendableResource());
            case "assert-none-suspended" -> assertEquals(0, SuspendableResource.suspendedCount);
            case "commit-during-set-rollback-only" -> commitDuringSetRollbackOnly();
            case "fail-join" -> assertFalse(tryJoin());
            case "force-shutdown-in-failing-commit" -> forceShutdownInFailingCommit();
            case "report-join" -> System.out.println("result " + tryJoin());
            case "enlist-failing-commit" ->
                    transaction.enlistResource(new FailingCommitResource(connection.getXAResource(), statement));
            case "force-shutdown" -> Configuration.shutdown(true);
            case "rollback-after-shutdown" -> assertThrows(SystemException.class, manager::rollback);
            case "assert-uninstalled" -> assertNull(Configuration.getCompositeTransactionManager());
            case "catch-shutdown-error" -> ApplicationFixture.assertContains("1 open transactions would commit alone",
                    assertThrows(IllegalStateException.class, () -> runStep("force-shutdown")).getMessage());
            case "assert-no-open-branch" -> assertFalse(statement.executeQuery("SELECT 1 FROM pg_stat_activity"
                    + " WHERE state = 'idle in transaction' AND application_name = '" + source.getApplicationName()
                    + "'").next());
            case "disable-auto-commit" -> isAutoCommitEnabled = false;
            case "set-lock-timeout" -> initialSql = "SET lock_timeout = '5s'";
            case "create-roles" -> source.getConnection().createStatement().execute("DROP ROLE IF EXISTS batch, writer;"
                    + " CREATE ROLE writer IN ROLE pg_read_all_data, pg_write_all_data;"
                    + " CREATE ROLE batch IN ROLE writer");
            case "use-writer-role" -> initialSql = "SET ROLE writer";
            case "use-batch-role" -> initialSql = "SET ROLE batch";
            case "block-first-login" -> providerClass = BlockedLoginDataSource.class;
            case "wait-for-scan", "wait-for-input" -> System.in.read();
            case "register-blocked-resource", "register-without-auto-commit" -> { }
            case "report-status-and-wait" -> {
                System.out.println("result " + transaction.getStatus());
                System.in.read();
            }
            case "set-rollback-only" -> manager.setRollbackOnly();
            case "catch-sql-error" -> assertThrows(SQLException.class, () -> statement.execute("SELECT 1 / 0"));
            case "suspend" -> manager.suspend();
            case "catch-suspend-error" -> assertThrows(SystemException.class, manager::suspend);
            case "resume" -> manager.resume(transaction);
            case "wait-for-atomikos-timeout" -> waitForAtomikosTimeout();
            case "wait-for-unlock" -> waitForUnlock();
            case "close-connection" -> pooledConnection.close();
            case "wait-for-rollback" ->
                    waitUntil("the transaction rolls back", () -> transaction.getStatus() == Status.STATUS_ROLLEDBACK);
            case "rollback" -> rollBackTransaction();
            case "commit" -> manager.commit();
            default -> throw new IllegalArgumentException("unknown step " + step);
        }
    }

    /** Atomikos scans them in this order. The first refuses each login. */
    private void registerDatabases() {
        PGXADataSource unavailableSource = new PGXADataSource();
        unavailableSource.setUrl(source.getUrl());
        unavailableSource.setDatabaseName("absent");
        Configuration.addResource(new JdbcTransactionalResource("unavailable", unavailableSource));
        Configuration.addResource(new JdbcTransactionalResource("available", source));
    }

    private void importIntoAtomikos() throws SystemException {
        CompositeTransaction parent = new CompositeTransactionAdaptor("parent170000000000000001", true, null);
        TransactionManagerImp.markAsJtaTransaction(parent);
        Configuration.getCompositeTransactionManager()
                .recreateCompositeTransaction(new Propagation("test/", parent, parent, true, 10_000));
        transaction = manager.getTransaction();
    }

    /** In one phase, as the parent does if it has no other participant. */
    private void commitImportedTransaction() throws Exception {
        if (transaction instanceof SubordinateTransaction imported) {
            imported.doOnePhaseCommit();
        } else {
            CompositeTransaction imported = Configuration.getCompositeTransactionManager().getCompositeTransaction();
            imported.commit();
            ((Participant) imported.getCompositeCoordinator()).commit(true);
        }
    }

    /** The status stays active. Atomikos only adds a participant that votes no. */
    private static void waitForAtomikosTimeout() throws Exception {
        CoordinatorImp coordinator = (CoordinatorImp)
                Configuration.getCompositeTransactionManager().getCompositeTransaction().getCompositeCoordinator();
        waitUntil("the transaction times out", () -> List.copyOf(coordinator.getParticipants()).stream()
                .anyMatch(participant -> participant.getClass().getSimpleName().equals("RollbackOnlyParticipant")));
    }

    private void waitForUnlock() throws Exception {
        try (Connection observer = source.getConnection()) {
            waitUntil("the table is unlocked", () -> !observer.createStatement()
                    .executeQuery("SELECT 1 FROM pg_locks WHERE relation = 'increments'::regclass").next());
        }
    }

    private void useConnection(Connection newConnection) throws SQLException {
        pooledConnection = newConnection;
        statement = pooledConnection.createStatement();
    }

    /** The statement waits for a lock that is never released. */
    private void catchBlockedStatementError() throws SQLException {
        blockingConnection = source.getConnection();
        blockingConnection.createStatement().execute("SELECT pg_advisory_lock(1)");
        assertThrows(SQLException.class, () -> statement.execute("SELECT pg_advisory_xact_lock(1)"));
    }

    private AgroalDataSource createAgroalPool(TransactionIntegration integration) throws SQLException {
        return AgroalDataSource.from(new AgroalDataSourceConfigurationSupplier().connectionPoolConfiguration(
                settings -> settings.maxSize(maxPoolSize).recoveryEnable(isRecoveryEnabled)
                        .transactionRequirement(transactionRequirement).transactionIntegration(integration)
                        .connectionFactoryConfiguration(factory -> factory.connectionProviderClass(providerClass)
                                .autoCommit(isAutoCommitEnabled).initialSql(initialSql)
                                .jdbcUrl(source.getUrl()).principal(new NamePrincipal(source.getUser())))));
    }

    private Connection connectThroughTransactionalDriver() throws SQLException {
        Properties properties = new Properties();
        properties.put(TransactionalDriver.XADataSource, source);
        return new TransactionalDriver().connect(TransactionalDriver.arjunaDriver, properties);
    }

    /** The state handler's monitor stops the commit after it has read that handler. Prints the thread's status. */
    private void commitDuringSetRollbackOnly() throws Exception {
        CompositeTransaction composite = Configuration.getCompositeTransactionManager().getCompositeTransaction();
        Field handlerField = composite.getClass().getDeclaredField("stateHandler");
        handlerField.setAccessible(true);
        Object handler = handlerField.get(composite);
        Thread commitThread = Thread.currentThread();
        CompletableFuture<Void> monitorEntry = new CompletableFuture<>();
        new Thread(new FutureTask<Void>(() -> {
            synchronized (handler) {
                monitorEntry.complete(null);
                waitUntil("the commit has read the handler", () -> Stream.of(commitThread.getStackTrace())
                        .anyMatch(frame -> frame.getClassName().endsWith("TxTerminatingStateHandler")));
                transaction.setRollbackOnly();
            }
            return null;
        })).start();
        monitorEntry.join();
        assertThrows(RollbackException.class, manager::commit);
        System.out.println("result " + manager.getStatus());
    }

    private static AtomikosDataSourceBean createAtomikosPool(XADataSource source) {
        AtomikosDataSourceBean atomikosPool = new AtomikosDataSourceBean();
        atomikosPool.setUniqueResourceName("pool");
        atomikosPool.setXaDataSource(source);
        return atomikosPool;
    }

    /** Atomikos joins the ended branch on the idle connection, which the driver refuses. */
    private boolean tryJoin() throws SQLException {
        AtomikosDataSourceBean atomikosPool = createAtomikosPool(source);
        atomikosPool.setMaxPoolSize(2);
        try (Connection idleConnection = atomikosPool.getConnection()) {
            try (Connection branchConnection = atomikosPool.getConnection()) {
                branchConnection.createStatement().executeUpdate(INSERT_SQL);
            }
            try {
                idleConnection.createStatement();
                return true;
            } catch (ResourceException refusal) {
                return false;
            }
        }
    }

    /** Returns once the shutdown and the commit have ended. */
    private void forceShutdownInFailingCommit() throws Exception {
        Thread shutdownThread = new Thread(() -> Configuration.shutdown(true));
        transaction.enlistResource(new HookResource(null, () -> {
            if (shutdownThread.getState() == Thread.State.NEW) {
                shutdownThread.start();
                waitUntil("the shutdown waits for this commit", () -> Thread.getAllStackTraces().values().stream()
                        .flatMap(Stream::of).anyMatch(frame -> frame.getMethodName().equals("dispose")));
            }
            throw new SQLException("the commit fails");
        }));
        FutureTask<?> commit = new FutureTask<>(() -> assertThrows(Exception.class, transaction::commit));
        new Thread(commit).start();
        waitUntil("both end or deadlock", () -> shutdownThread.getState() == Thread.State.TERMINATED && commit.isDone()
                || ManagementFactory.getThreadMXBean().findDeadlockedThreads() != null);
        assertFalse(shutdownThread.isAlive(), "the shutdown has deadlocked");
        commit.get();
    }

    private void rollBackTransaction() throws Exception {
        if (transaction instanceof SubordinateTransaction imported) {
            manager.suspend();
            imported.doRollback();
        } else {
            manager.rollback();
        }
    }

    /** Uses only the Transaction object, so that no lookup falls between the enlistments. */
    private void failDirectJoin() throws Exception {
        otherConnection = source.getXAConnection();
        List<XAResource> resources = List.of(connection.getXAResource(), otherConnection.getXAResource());
        for (XAResource resource : resources) {
            transaction.enlistResource(resource);
        }
        statement.executeUpdate(INSERT_SQL);
        for (XAResource resource : resources) {
            transaction.delistResource(resource, XAResource.TMSUCCESS);
        }
        assertThrows(SystemException.class, () -> transaction.enlistResource(resources.get(1)));
        statement = source.getConnection().createStatement();
    }

    /** The server process of the branch stops after its vote, and resumes only when the commit has ended. */
    private void commitWithPausedBackend() throws Exception {
        String backendPid = Integer.toString(statement.getConnection().unwrap(BaseConnection.class).getBackendPID());
        transaction.enlistResource(
                new HookResource(() -> new ProcessBuilder("kill", "-STOP", backendPid).start().waitFor(), null));
        Transaction suspended = manager.suspend();
        FutureTask<Void> commit = new FutureTask<>(() -> {
            manager.resume(suspended);
            runStep("commit-with-any-hazard");
            return null;
        });
        new Thread(commit).start();
        try {
            waitUntil("the commit ends", commit::isDone);
            commit.get();
        } finally {
            new ProcessBuilder("kill", "-CONT", backendPid).start().waitFor();
        }
    }

    /** The server process of the pool's only connection stops, and resumes only when the borrow has ended. */
    private void borrowWithPausedBackend() throws Exception {
        String backendPid;
        try (Connection idleConnection = agroalPool.getConnection()) {
            backendPid = Integer.toString(idleConnection.unwrap(BaseConnection.class).getBackendPID());
        }
        new ProcessBuilder("kill", "-STOP", backendPid).start().waitFor();
        FutureTask<Void> borrow = new FutureTask<>(() -> {
            runStep("set-short-timeout");
            runStep("begin");
            assertThrows(SQLException.class, () -> agroalPool.getConnection().createStatement().execute(INSERT_SQL));
            runStep("rollback");
            return null;
        });
        new Thread(borrow).start();
        try {
            waitUntil("the borrow ends", borrow::isDone);
            borrow.get();
        } finally {
            new ProcessBuilder("kill", "-CONT", backendPid).start().waitFor();
        }
    }

    /** Returns whether a borrow whose login gets no response ends within three times its transaction's timeout. */
    private boolean tryBorrowWithSilentLogin() throws Exception {
        try (ServerSocket silentServer = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            source.setUrl("jdbc:postgresql://127.0.0.1:" + silentServer.getLocalPort() + "/silent?sslmode=disable");
            agroalPool = createAgroalPool(AgroalIntegration.createIntegration());
            return CompletableFuture.supplyAsync(() -> {
                assertDoesNotThrow(() -> manager.setTransactionTimeout(SHORT_TIMEOUT_SECONDS));
                assertDoesNotThrow(manager::begin);
                assertThrows(SQLException.class, agroalPool::getConnection);
                return true;
            }).completeOnTimeout(false, 3 * SHORT_TIMEOUT_SECONDS, TimeUnit.SECONDS).get();
        }
    }

    /** Returns whether a borrow in this thread's transaction ends within 30 s, which exceeds an XA call's timeout. */
    private boolean trySecondBorrow() throws Exception {
        Transaction suspended = manager.suspend();
        return CompletableFuture.supplyAsync(() -> {
            assertDoesNotThrow(() -> manager.resume(suspended));
            assertThrows(SQLException.class, lastAtomikosPool::getConnection);
            return true;
        }).completeOnTimeout(false, 30, TimeUnit.SECONDS).get();
    }

    /** Returns whether a statement that gets no response ends within 50 s, twice the sum of both timeouts. */
    private boolean tryInsertWithPausedBackend() throws Exception {
        String backendPid = Integer.toString(statement.getConnection().unwrap(BaseConnection.class).getBackendPID());
        new ProcessBuilder("kill", "-STOP", backendPid).start().waitFor();
        try {
            return CompletableFuture.supplyAsync(() -> {
                assertThrows(SQLException.class, () -> runStep("insert"));
                return true;
            }).completeOnTimeout(false, 50, TimeUnit.SECONDS).get();
        } finally {
            new ProcessBuilder("kill", "-CONT", backendPid).start().waitFor();
        }
    }

    /** Closes pooledConnection, stops its server process, and runs step once the timeout's abort waits for that. */
    private void pauseBackendUntil(String step) throws Exception {
        String backendPid = Integer.toString(statement.getConnection().unwrap(BaseConnection.class).getBackendPID());
        runStep("bypass-pool");
        pooledConnection.close();
        new ProcessBuilder("kill", "-STOP", backendPid).start().waitFor();
        try {
            waitUntil("the abort waits for a response", () -> Thread.getAllStackTraces().values().stream()
                    .map(frames -> Stream.of(frames).map(StackTraceElement::getMethodName).toList())
                    .anyMatch(names -> names.containsAll(List.of("abortBranch", "processResults"))));
            runStep(step);
        } finally {
            new ProcessBuilder("kill", "-CONT", backendPid).start().waitFor();
        }
    }

    /** Returns once Atomikos's coordinator makes no further call. */
    private void commitWithNetworkTimeout() throws Exception {
        CoordinatorImp coordinator = (CoordinatorImp)
                Configuration.getCompositeTransactionManager().getCompositeTransaction().getCompositeCoordinator();
        statement.getConnection().setNetworkTimeout(Runnable::run, 2000);
        assertThrows(HeuristicMixedException.class, manager::commit);
        waitUntil("the coordinator has ended", () -> coordinator.getState().isFinalStateForOltp());
    }

    /** Acts as an operator once the earlier participants have voted. */
    private void decideByHand(String decision) throws Exception {
        transaction.enlistResource(new HookResource(() -> {
            ResultSet rows = source.getConnection().createStatement().executeQuery("SELECT gid FROM pg_prepared_xacts");
            rows.next();
            return rows.getStatement().execute(decision + " PREPARED '" + rows.getString(1) + "'");
        }, null));
    }

    /** Returns once the pool has closed, or waits for something. */
    private Void startPoolClose() throws Exception {
        poolCloser = new Thread(agroalPool::close);
        poolCloser.start();
        waitUntil("the close ends or waits", () -> !poolCloser.isAlive() || Stream.of(poolCloser.getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals("closePool")));
        return null;
    }

    private boolean terminateOtherConnections() throws SQLException {
        try (Connection operator = source.getConnection()) {
            return operator.createStatement().execute("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity"
                    + " WHERE pid <> pg_backend_pid() AND application_name = '" + source.getApplicationName() + "'");
        }
    }

    private void printCompletionStatus() {
        new TransactionSynchronizationRegistryImple().registerInterposedSynchronization(new Synchronization() {
            @Override
            public void beforeCompletion() {
            }

            @Override
            public void afterCompletion(int status) {
                System.out.println("result " + status);
            }
        });
    }

    private static XAResource createProxy(XAResource target) {
        return (XAResource) Proxy.newProxyInstance(DatabaseProcess.class.getClassLoader(),
                new Class<?>[] {XAResource.class}, (proxy, method, arguments) -> method.invoke(target, arguments));
    }

    private static void runBeforeCompletion(Executable action) {
        new TransactionSynchronizationRegistryImple().registerInterposedSynchronization(new Synchronization() {
            @Override
            public void beforeCompletion() {
                assertDoesNotThrow(action);
            }

            @Override
            public void afterCompletion(int status) {
            }
        });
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

    /** Its entry in the JVM's log of class initializations follows those of the startup. */
    record StartupMarker() {
    }
}
