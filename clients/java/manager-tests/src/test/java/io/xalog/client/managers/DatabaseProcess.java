package io.xalog.client.managers;

import static io.xalog.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.arjuna.ats.arjuna.coordinator.TransactionReaper;
import com.arjuna.ats.internal.jdbc.drivers.modifiers.ModifierFactory;
import com.arjuna.ats.internal.jdbc.drivers.modifiers.SupportsMultipleConnectionsModifier;
import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionSynchronizationRegistryImple;
import com.arjuna.ats.internal.jta.transaction.arjunacore.jca.SubordinateTransaction;
import com.arjuna.ats.internal.jta.transaction.arjunacore.jca.SubordinationManager;
import com.arjuna.ats.jdbc.TransactionalDriver;
import com.atomikos.datasource.ResourceException;
import com.atomikos.icatch.CompositeTransaction;
import com.atomikos.icatch.Participant;
import com.atomikos.icatch.Propagation;
import com.atomikos.icatch.config.Configuration;
import com.atomikos.icatch.imp.CompositeTransactionAdaptor;
import com.atomikos.icatch.jta.TransactionManagerImp;
import com.atomikos.jdbc.AtomikosDataSourceBean;
import io.agroal.api.AgroalDataSource;
import io.agroal.api.configuration.supplier.AgroalDataSourceConfigurationSupplier;
import io.agroal.api.security.NamePrincipal;
import io.agroal.narayana.NarayanaTransactionIntegration;
import io.xalog.client.NodeFixture;
import io.xalog.client.Retries;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogSession;
import io.xalog.client.XalogXid;
import io.xalog.client.jdbc.DbcpCalls;
import io.xalog.testing.HookResource;
import jakarta.transaction.Status;
import jakarta.transaction.Synchronization;
import jakarta.transaction.SystemException;
import jakarta.transaction.Transaction;
import jakarta.transaction.TransactionManager;
import java.io.Serializable;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.sql.XAConnection;
import javax.sql.XADataSource;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.apache.tomcat.dbcp.dbcp2.managed.BasicManagedDataSource;
import org.junit.jupiter.api.function.Executable;
import org.postgresql.xa.PGXADataSource;

/** Runs the steps of a transaction across a node and PostgreSQL, and prints "result" and its outcome. */
final class DatabaseProcess {
    static final String KEY = "booking";
    private static final String INSERT_SQL = "INSERT INTO increments VALUES ('" + KEY + "')";
    private static final XalogXid FOREIGN_XID = new XalogXid(1, KEY.getBytes(UTF_8), new byte[] {1});
    private static final int SHORT_TIMEOUT_SECONDS = 10;
    private static XAResource hiddenResource;
    private static boolean isWrapperRecoverDisabled;

    private final PGXADataSource source = new PGXADataSource();
    private final XalogClient client;
    private final XAConnection connection;
    /** Stays open, as a pool's statement does when its branch ends. */
    private final Statement statement;
    private final TransactionManager manager;
    private final BasicManagedDataSource pool = new BasicManagedDataSource();
    private Transaction transaction;
    private Connection pooledConnection;
    private AgroalDataSource agroalPool;
    private boolean setsRollbackOnlyAfterLookup;

    private DatabaseProcess(Manager managerType, String jdbcUrl, String endpoint, boolean usesWrapper)
            throws Exception {
        source.setUrl(jdbcUrl);
        source.setApplicationName("process-" + ProcessHandle.current().pid());
        connection = source.getXAConnection();
        statement = connection.getConnection().createStatement();
        client = XalogClient.newBuilder(endpoint).build();
        // Atomikos enlists only a resource that is registered for recovery.
        List<XAResource> others = List.of();
        if (managerType == Manager.ATOMIKOS) {
            XAResource resource = source.getXAConnection().getXAResource();
            others = List.of(usesWrapper ? wrapResource(resource) : resource, new SuspendableResource());
        }
        manager = managerType.start(Path.of("log"), List.of(client), others);
        pool.setTransactionManager(createPoolManager());
        pool.setXaDataSourceInstance(source);
        NodeFixture.waitUntilConnected(client);
    }

    /** Arguments: the manager, the JDBC URL, the endpoint and the steps. */
    public static void main(String[] arguments) {
        try {
            DatabaseProcess process = new DatabaseProcess(Manager.valueOf(arguments[0]), arguments[1], arguments[2],
                    arguments[3].contains("enlist-opaque-database"));
            for (String step : arguments[3].split(" ")) {
                process.runStep(step);
            }
            System.out.println("result ok");
        } catch (Exception | AssertionError exception) {
            System.out.println("result " + exception);
        }
        Runtime.getRuntime().halt(0);
    }

    /**
     * "try-A+B" runs the steps A and B, and ignores the client's refusal of DBCP or of a shutdown. "interpose-A" runs A
     * in an interposed synchronization. "retry-A" repeats A once after an SQLException.
     */
    private void runStep(String step) throws Exception {
        if (step.startsWith("try-")) {
            tryStep(step.substring("try-".length()));
            return;
        }
        if (step.startsWith("interpose-")) {
            runBeforeCompletion(() -> runStep(step.substring("interpose-".length())));
            return;
        }
        if (step.startsWith("retry-")) {
            retryStep(step.substring("retry-".length()));
            return;
        }
        switch (step) {
            case "set-short-timeout" -> manager.setTransactionTimeout(SHORT_TIMEOUT_SECONDS);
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
                    transaction.enlistResource(wrapResource(wrapResource(connection.getXAResource())));
            case "enlist-held-database" -> transaction.enlistResource(holdResource(connection.getXAResource(), null));
            case "enlist-database-beside-aborted-branch" ->
                    transaction.enlistResource(holdResource(connection.getXAResource(), startAbortedBranch()));
            case "enlist-opaque-database" -> transaction.enlistResource(hideResource(connection.getXAResource()));
            case "disable-wrapper-recover" -> isWrapperRecoverDisabled = true;
            case "catch-sql-error-in-last-synchronization" ->
                    runBeforeCompletion(() -> runBeforeCompletion(() -> runStep("catch-sql-error")));
            case "insert" -> statement.executeUpdate(INSERT_SQL);
            case "set-registry" ->
                    pool.setTransactionSynchronizationRegistry(new TransactionSynchronizationRegistryImple());
            case "set-rollback-only-after-lookup" -> setsRollbackOnlyAfterLookup = true;
            case "enlist-other-pooled" -> pool.getConnection().close();
            case "borrow" -> pooledConnection = pool.getConnection();
            case "borrow-from-atomikos" -> pooledConnection = createAtomikosPool().getConnection();
            case "create-racing-agroal-pool" -> agroalPool = createRacingAgroalPool();
            case "catch-agroal-error" -> catchAgroalError();
            case "register-modifier" -> ModifierFactory.putModifier(
                    "PostgreSQL JDBC Driver", -1, -1, SupportsMultipleConnectionsModifier.class.getName());
            case "borrow-from-driver" -> pooledConnection = connectThroughTransactionalDriver(source);
            case "borrow-opaque-from-driver" ->
                    pooledConnection = connectThroughTransactionalDriver(createOpaqueSource());
            case "enlist-suspendable" -> transaction.enlistResource(new SuspendableResource());
            case "assert-none-suspended" -> assertEquals(0, SuspendableResource.suspendedCount);
            case "commit-during-set-rollback-only" -> commitDuringSetRollbackOnly();
            case "fail-join" -> failJoin();
            case "force-shutdown" -> Configuration.shutdown(true);
            case "force-shutdown-in-failing-commit" -> forceShutdownInFailingCommit();
            case "rollback-after-shutdown" -> assertThrows(SystemException.class, manager::rollback);
            case "assert-uninstalled" -> assertNull(Configuration.getCompositeTransactionManager());
            case "insert-pooled" -> pooledConnection.createStatement().executeUpdate(INSERT_SQL);
            case "insert-pooled-in-retries" ->
                    Retries.runTransaction(Duration.ofMinutes(1), () -> runStep("insert-pooled"));
            case "catch-pooled-error" -> assertThrows(SQLException.class, pooledConnection::createStatement);
            case "catch-borrow-error" -> assertThrows(SQLException.class, pool::getConnection);
            case "report-active-count" -> System.out.println("result " + pool.getNumActive());
            case "close-pooled" -> pooledConnection.close();
            case "assert-pool-idle" -> assertEquals(0, pool.getNumActive());
            case "assert-no-open-branch" -> assertFalse(statement.executeQuery("SELECT 1 FROM pg_stat_activity"
                    + " WHERE state = 'idle in transaction' AND application_name = '" + source.getApplicationName()
                    + "'").next());
            case "report-status-and-wait" -> {
                System.out.println("result " + transaction.getStatus());
                System.in.read();
            }
            case "set-rollback-only" -> manager.setRollbackOnly();
            case "catch-sql-error" -> assertThrows(SQLException.class, () -> statement.execute("SELECT 1 / 0"));
            case "suspend" -> manager.suspend();
            case "catch-suspend-error" -> assertThrows(SystemException.class, manager::suspend);
            case "resume" -> manager.resume(transaction);
            case "wait-for-timeout" -> waitUntil("the reaper has handled the timeout",
                    () -> TransactionReaper.transactionReaper().numberOfTimeouts() == 0);
            case "wait-for-rollback" ->
                    waitUntil("the transaction rolls back", () -> transaction.getStatus() == Status.STATUS_ROLLEDBACK);
            case "rollback" -> rollBackTransaction();
            case "commit" -> manager.commit();
            default -> throw new IllegalArgumentException("unknown step " + step);
        }
    }

    /** With setsRollbackOnlyAfterLookup, another thread calls setRollbackOnly right after DBCP's next lookup. */
    private TransactionManager createPoolManager() {
        return (TransactionManager) Proxy.newProxyInstance(DatabaseProcess.class.getClassLoader(),
                new Class<?>[] {TransactionManager.class}, (proxy, method, arguments) -> {
                    assertEquals("getTransaction", method.getName());
                    Transaction current = manager.getTransaction();
                    if (current != null && setsRollbackOnlyAfterLookup) {
                        setsRollbackOnlyAfterLookup = false;
                        CompletableFuture.runAsync(() -> assertDoesNotThrow(current::setRollbackOnly),
                                task -> new Thread(task).start()).join();
                    }
                    return current;
                });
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

    private void retryStep(String step) throws Exception {
        try {
            runStep(step);
        } catch (SQLException exception) {
            runStep(step);
        }
    }

    /** Simulates another thread's setRollbackOnly right before Agroal's enlistment. */
    private AgroalDataSource createRacingAgroalPool() throws SQLException {
        TransactionSynchronizationRegistryImple registry = new TransactionSynchronizationRegistryImple() {
            private static final long serialVersionUID = 1L;

            @Override
            public void putResource(Object key, Object value) {
                super.putResource(key, value);
                setRollbackOnly();
            }
        };
        return AgroalDataSource.from(new AgroalDataSourceConfigurationSupplier().connectionPoolConfiguration(
                settings -> settings.maxSize(2)
                        .transactionIntegration(new NarayanaTransactionIntegration(manager, registry))
                        .connectionFactoryConfiguration(factory -> factory.connectionProviderClass(PGXADataSource.class)
                                .jdbcUrl(source.getUrl()).principal(new NamePrincipal(source.getUser())))));
    }

    private void catchAgroalError() {
        try (Connection agroalConnection = agroalPool.getConnection()) {
            agroalConnection.createStatement().executeUpdate(INSERT_SQL);
        } catch (SQLException exception) {
            assertEquals("Exception in association of connection to existing transaction", exception.getMessage());
        }
    }

    private Connection connectThroughTransactionalDriver(XADataSource xaSource) throws SQLException {
        Properties properties = new Properties();
        properties.put(TransactionalDriver.XADataSource, xaSource);
        return new TransactionalDriver().connect(TransactionalDriver.arjunaDriver, properties);
    }

    /** The client cannot tell which vendor's database this is. */
    private XADataSource createOpaqueSource() throws SQLException {
        XAResource resource = hideResource(connection.getXAResource());
        ClassLoader loader = DatabaseProcess.class.getClassLoader();
        Object opaqueConnection = Proxy.newProxyInstance(loader, new Class<?>[] {XAConnection.class},
                (proxy, method, arguments) ->
                        method.getName().equals("getXAResource") ? resource : method.invoke(connection, arguments));
        return (XADataSource) Proxy.newProxyInstance(loader, new Class<?>[] {XADataSource.class},
                (proxy, method, arguments) -> method.getName().equals("getXAConnection")
                        ? opaqueConnection : method.invoke(source, arguments));
    }

    /** Refuses TMSUSPEND while another instance is suspended. */
    private static final class SuspendableResource extends HookResource {
        private static final long serialVersionUID = 1L;
        private static int suspendedCount;

        SuspendableResource() {
            super(null, null);
        }

        @Override
        public void start(Xid xid, int flags) {
            if (flags == TMRESUME) {
                suspendedCount--;
            }
        }

        @Override
        public void end(Xid xid, int flags) throws XAException {
            if (flags == TMSUSPEND) {
                if (suspendedCount > 0) {
                    throw new XAException(XAException.XAER_INVAL);
                }
                suspendedCount++;
            }
        }

        @Override
        public boolean isSameRM(XAResource other) {
            return other == this;
        }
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
        assertThrows(Exception.class, manager::commit);
        int status = manager.getStatus();
        if (status != Status.STATUS_NO_TRANSACTION) {
            manager.rollback();
        }
        System.out.println("result " + status);
    }

    private AtomikosDataSourceBean createAtomikosPool() {
        AtomikosDataSourceBean atomikosPool = new AtomikosDataSourceBean();
        atomikosPool.setUniqueResourceName("pool");
        atomikosPool.setXaDataSource(source);
        return atomikosPool;
    }

    /** Atomikos joins the ended branch on the idle connection, which the driver refuses. */
    private void failJoin() throws SQLException {
        AtomikosDataSourceBean atomikosPool = createAtomikosPool();
        atomikosPool.setMaxPoolSize(2);
        try (Connection idleConnection = atomikosPool.getConnection()) {
            try (Connection branchConnection = atomikosPool.getConnection()) {
                branchConnection.createStatement().executeUpdate(INSERT_SQL);
            }
            assertThrows(ResourceException.class, idleConnection::createStatement);
        }
    }

    /** Prints whether the shutdown has ended. */
    private void forceShutdownInFailingCommit() throws Exception {
        Thread shutdownThread = new Thread(() -> Configuration.shutdown(true));
        transaction.enlistResource(new HookResource(null, () -> {
            shutdownThread.start();
            waitUntil("the shutdown waits for this commit", () -> Stream.of(shutdownThread.getStackTrace())
                    .anyMatch(frame -> frame.getMethodName().equals("dispose")));
            throw new SQLException("the commit fails");
        }));
        new Thread(() -> assertThrows(Exception.class, transaction::commit)).start();
        waitUntil("the shutdown ends or deadlocks", () -> shutdownThread.getState() == Thread.State.TERMINATED
                || ManagementFactory.getThreadMXBean().findDeadlockedThreads() != null);
        System.out.println("result " + (shutdownThread.isAlive() ? "deadlocked" : "ended"));
    }

    private void rollBackTransaction() throws Exception {
        if (transaction instanceof SubordinateTransaction imported) {
            manager.suspend();
            imported.doRollback();
        } else {
            manager.rollback();
        }
    }

    private void tryStep(String step) throws Exception {
        try {
            for (String part : step.split("\\+")) {
                runStep(part);
            }
        } catch (SQLException | IllegalStateException exception) {
            if (Stream.<Throwable>iterate(exception, Objects::nonNull, Throwable::getCause)
                    .noneMatch(cause -> DbcpCalls.REFUSAL_MESSAGE.equals(cause.getMessage())
                            || cause.toString().contains("1 open transactions would commit alone"))) {
                throw exception;
            }
        }
    }

    /** Narayana serializes a proxy into its record. A null resource stands for hiddenResource. */
    private record DelegatingHandler(XAResource resource) implements InvocationHandler, Serializable {
        @Override
        public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
            if (isWrapperRecoverDisabled && method.getName().equals("recover")) {
                throw new UnsupportedOperationException();
            }
            try {
                return method.getName().equals("equals") ? proxy == arguments[0]
                        : method.invoke(resource == null ? hiddenResource : resource, arguments);
            } catch (InvocationTargetException exception) {
                throw exception.getCause();
            }
        }
    }

    private static XAResource wrapResource(XAResource resource) {
        return createProxy(new DelegatingHandler(resource));
    }

    private static XAResource createProxy(InvocationHandler handler) {
        return (XAResource) Proxy.newProxyInstance(
                DatabaseProcess.class.getClassLoader(), new Class<?>[] {XAResource.class}, handler);
    }

    /** No instance field leads from the result to resource, so the client cannot inspect its connection. */
    private static XAResource hideResource(XAResource resource) {
        hiddenResource = resource;
        return wrapResource(null);
    }

    /** As in an AOP proxy, the path to the target has objects that are no XAResource. neighbor is never called. */
    private static final class HoldingHandler implements InvocationHandler, Serializable {
        private static final long serialVersionUID = 1L;

        private final transient Optional<XAResource> neighbor;
        private final transient Supplier<XAResource> target;

        HoldingHandler(XAResource resource, XAResource neighbor) {
            this.neighbor = Optional.ofNullable(neighbor);
            target = new AtomicReference<>(resource)::get;
        }

        @Override
        public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
            return new DelegatingHandler(target.get()).invoke(proxy, method, arguments);
        }
    }

    private static XAResource holdResource(XAResource resource, XAResource neighbor) {
        return createProxy(new HoldingHandler(resource, neighbor));
    }

    /** Returns the resource of another transaction's branch. */
    private XAResource startAbortedBranch() throws Exception {
        XAConnection other = source.getXAConnection();
        Statement otherStatement = other.getConnection().createStatement();
        other.getXAResource().start(FOREIGN_XID, XAResource.TMNOFLAGS);
        assertThrows(SQLException.class, () -> otherStatement.execute("SELECT 1 / 0"));
        return other.getXAResource();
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
}
