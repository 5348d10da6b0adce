package io.xalog.spring;

import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionImple;
import io.xalog.client.jdbc.PostgresBranches;
import jakarta.transaction.Status;
import jakarta.transaction.TransactionSynchronizationRegistry;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import javax.sql.DataSource;
import javax.transaction.xa.XAResource;
import org.springframework.jdbc.CannotGetJdbcConnectionException;
import org.springframework.jdbc.datasource.ConnectionHolder;
import org.springframework.jdbc.datasource.DataSourceUtils;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * Rolls a transaction back if Spring has given it a connection that is not enlisted, from a source that
 * {@link DataSourceCheck} cannot see. Once it has enlisted xalog, it gets no such connection. Requires spring-jdbc.
 */
final class ConnectionCheck implements TransactionSynchronization {
    private final SourceVerdicts verdicts;
    private final TransactionSynchronizationRegistry registry;
    /** Spring's completion begins before that of JTA, in which Hibernate flushes and calls entity listeners. */
    private boolean isCompleting;
    private boolean hasXalogBranch;
    /** An entity listener may enlist xalog after Spring has released the connections, so the result is kept. */
    private Exception failure;

    private ConnectionCheck(SourceVerdicts verdicts, TransactionSynchronizationRegistry registry) {
        this.verdicts = verdicts;
        this.registry = registry;
    }

    /** Returns the check of the thread's transaction, which the first call registers. */
    static ConnectionCheck watchTransaction(SourceVerdicts verdicts, TransactionSynchronizationRegistry registry) {
        if (registry.getResource(verdicts) instanceof ConnectionCheck check) {
            return check;
        }
        ConnectionCheck check = new ConnectionCheck(verdicts, registry);
        registry.putResource(verdicts, check);
        TransactionSynchronizationManager.registerSynchronization(check);
        return check;
    }

    void recordXalogEnlistment() {
        hasXalogBranch = true;
        resume();
        if (isCompleting) {
            beforeCompletion();
        }
    }

    @Override
    public void resume() {
        if (hasXalogBranch) {
            BorrowCheck.installCheck(this::checkBorrow);
        }
    }

    private void checkBorrow(DataSource source, ConnectionHolder holder) {
        int status = registry.getTransactionStatus();
        // The hooks that follow the commit or rollback may use any connection.
        boolean isCompleted = isCompleting && status != Status.STATUS_ACTIVE && status != Status.STATUS_MARKED_ROLLBACK;
        if (isCompleted || status == Status.STATUS_NO_TRANSACTION || status == Status.STATUS_COMMITTED
                || verdicts.allowsOtherConnections(source)) {
            return;
        }
        try {
            checkConnection(source, holder);
        } catch (SQLException failure) {
            throw new CannotGetJdbcConnectionException("cannot check the connection of " + source.getClass(), failure);
        }
    }

    private void checkConnection(DataSource source, ConnectionHolder holder) throws SQLException {
        if (!verdicts.allowsOtherConnections(source) && !isEnlisted(source, holder)) {
            throw new IllegalStateException("a connection of the DataSource " + source.getClass().getName()
                    + " is outside this transaction; make it a bean, and " + DataSourceCheck.ADVICE);
        }
    }

    /** The other synchronizations release the connections. */
    @Override
    public int getOrder() {
        return HIGHEST_PRECEDENCE;
    }

    /** Spring only logs an exception from here, so a JTA synchronization throws it. */
    @Override
    public void beforeCompletion() {
        isCompleting = true;
        Map<Object, Object> holders = TransactionSynchronizationManager.getResourceMap();
        if (registry.getTransactionStatus() != Status.STATUS_ACTIVE) {
            return;
        }
        try {
            for (Map.Entry<Object, Object> entry : List.copyOf(holders.entrySet())) {
                if (entry.getKey() instanceof DataSource source
                        && entry.getValue() instanceof ConnectionHolder holder) {
                    checkConnection(source, holder);
                }
            }
        } catch (SQLException | RuntimeException exception) {
            failure = exception;
        }
        if (failure != null && hasXalogBranch) {
            registry.registerInterposedSynchronization(new EntityManagerFactoryCheck.BeforeCompletion(() -> {
                throw new IllegalStateException(failure.getMessage(), failure);
            }));
        }
    }

    private boolean isEnlisted(DataSource source, ConnectionHolder holder) throws SQLException {
        if (SourceVerdicts.isIntegratedPool(source)) {
            return true;
        }
        if (holder.getConnectionHandle() == null || holder.getConnection().isClosed()) {
            return verdicts.findVerdict(source).isPresent();
        }
        // A lazy proxy enlists in this call.
        Connection connection = DataSourceUtils.getTargetConnection(holder.getConnection());
        for (XAResource resource : List.copyOf(TransactionImple.getTransaction().getResources().keySet())) {
            if (PostgresBranches.isConnectionOf(resource, connection)) {
                return true;
            }
        }
        return false;
    }
}
