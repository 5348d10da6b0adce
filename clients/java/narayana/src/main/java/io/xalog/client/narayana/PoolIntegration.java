package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.coordinator.BasicAction;
import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionImple;
import io.agroal.api.transaction.TransactionAware;
import io.agroal.narayana.BaseXAResource;
import io.agroal.narayana.LocalXAResource;
import io.agroal.narayana.NarayanaTransactionIntegration;
import io.agroal.pool.ConnectionFactory;
import io.agroal.pool.ConnectionHandler;
import io.agroal.pool.Pool;
import io.xalog.client.jdbc.PostgresBranches;
import io.xalog.client.jdbc.UnsupportedResources;
import jakarta.transaction.Status;
import jakarta.transaction.TransactionManager;
import jakarta.transaction.TransactionSynchronizationRegistry;
import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import javax.transaction.xa.XAResource;

/** Agroal's view of Narayana for one pool. */
final class PoolIntegration extends NarayanaTransactionIntegration {
    private final NarayanaFields fields = new NarayanaFields();
    private final TransactionSynchronizationRegistry registry;
    /** Null until the pool opens, and for ever if its recovery is disabled. */
    private volatile PoolLifecycle lifecycle;

    PoolIntegration(TransactionManager manager, TransactionSynchronizationRegistry registry) {
        super(manager, registry);
        this.registry = registry;
    }

    /** Agroal passes the pool itself, unless the application has configured separate connections for recovery. */
    @Override
    public void addResourceRecoveryFactory(ResourceRecoveryFactory factory) {
        RecoveryResource.Connector connector = factory instanceof Pool pool
                ? new ConnectionFactory(pool.getConfiguration().connectionFactoryConfiguration())::createConnection
                : factory::getRecoveryConnection;
        lifecycle = factory.isRecoverable() ? PoolLifecycle.startRecovery(new RecoveryResource(connector))
                : PoolLifecycle.startRecovery();
    }

    /** The first step of the pool's close, before it closes any connection. */
    @Override
    public void removeResourceRecoveryFactory(ResourceRecoveryFactory factory) {
        lifecycle.closePool();
    }

    /** If the status changed between its steps, Agroal would lend the connection to two transactions. */
    @Override
    public void associate(TransactionAware connection, XAResource resource) throws SQLException {
        Optional<Lock> lock = Optional.ofNullable(BasicAction.Current()).map(fields::getStatusLock);
        lock.ifPresent(Lock::lock);
        try {
            if (registry.getTransactionStatus() == Status.STATUS_ACTIVE && getTransactionAware() == null) {
                enlistConnection(connection, resource);
            } else {
                super.associate(connection, resource);
            }
        } finally {
            lock.ifPresent(Lock::unlock);
        }
    }

    /** A refusal must precede Agroal's first step, after which both the borrower and a listener would release it. */
    private void enlistConnection(TransactionAware connection, XAResource resource) throws SQLException {
        GuardedTransaction transaction =
                TransactionImple.getTransaction() instanceof GuardedTransaction guarded ? guarded : null;
        try {
            if (lifecycle == null) {
                throw UnsupportedResources.buildRefusal("a pool with recoveryEnable(false)",
                        "nothing would finish its branches after a crash", "recoveryEnable(true)");
            }
            XAResource wrapper = resource == null ? new LocalXAResource(connection, null)
                    : new BaseXAResource(connection, resource, null);
            if (transaction != null) {
                transaction.checkResource(wrapper, null);
            } else if (TransactionImple.getTransaction() instanceof GuardedImporter.ImportedTransaction imported) {
                imported.checkResource(wrapper, null);
            }
            registry.registerInterposedSynchronization(lifecycle.createCommitTracker());
        } catch (RuntimeException exception) {
            throw new SQLException("cannot enlist the connection: " + exception.getMessage(), exception);
        }
        startBranch(connection, resource);
        if (transaction != null && PostgresBranches.isPostgresBranch(resource)) {
            // Narayana calls afterCompletion in the reverse order, so this precedes Agroal's release of the connection.
            registry.registerInterposedSynchronization(transaction.createXaCallTimeout(resource));
        } else if (transaction != null) {
            transaction.addPooledConnection(((ConnectionHandler) connection).rawConnection());
        }
    }

    /** pgjdbc's start runs a statement, and the reaper waits for the status lock meanwhile. */
    private void startBranch(TransactionAware connection, XAResource resource) throws SQLException {
        long remainingMillis = TransactionImple.getTransaction().getRemainingTimeoutMills();
        // Narayana returns 0 for a transaction without a timeout.
        int timeoutMillis = remainingMillis == 0 ? PostgresBranches.XA_CALL_TIMEOUT_MILLIS
                : (int) Math.max(1, Math.min(remainingMillis, PostgresBranches.XA_CALL_TIMEOUT_MILLIS));
        boolean hasTimeout = resource != null && PostgresBranches.replaceNetworkTimeout(resource, 0, timeoutMillis);
        try {
            super.associate(connection, resource);
        } finally {
            if (hasTimeout) {
                PostgresBranches.replaceNetworkTimeout(resource, timeoutMillis, 0);
            }
        }
    }
}
