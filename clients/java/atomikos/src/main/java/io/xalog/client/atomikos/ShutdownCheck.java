package io.xalog.client.atomikos;

import com.atomikos.icatch.CompositeTransaction;
import com.atomikos.icatch.SubTxAwareParticipant;
import com.atomikos.icatch.TransactionServicePlugin;
import com.atomikos.icatch.config.Configuration;
import java.util.List;
import java.util.Set;
import java.util.Vector;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Fails Atomikos's shutdown while the application has not completed a transaction. The shutdown's last step removes the
 * manager, after which Atomikos's pool runs that transaction's statements in auto-commit mode. Only an exception skips
 * that step. The service has stopped by then, so no transaction begins.
 */
final class ShutdownCheck implements TransactionServicePlugin {
    private static final String PLUGINS_FIELD = "tsListenersList_";

    private final Set<OpenTransaction> openTransactions = ConcurrentHashMap.newKeySet();

    /** Atomikos calls neither method at a timeout, after which the application can still run statements. */
    private final class OpenTransaction implements SubTxAwareParticipant {
        @Override
        public void committed(CompositeTransaction transaction) {
            openTransactions.remove(this);
        }

        @Override
        public void rolledback(CompositeTransaction transaction) {
            openTransactions.remove(this);
        }
    }

    /**
     * Requires the class lock of Configuration. The check precedes the JTA plugin, which removes the manager that the
     * transactions need to complete. It copies the list, because init() is iterating over it.
     */
    static ShutdownCheck installCheck() {
        ShutdownCheck check = new ShutdownCheck();
        Vector<Object> plugins = new Vector<>(List.of(check));
        plugins.addAll((List<?>) PrivateFields.getField(Configuration.class, PLUGINS_FIELD, null));
        PrivateFields.setField(Configuration.class, PLUGINS_FIELD, null, plugins);
        return check;
    }

    /** Counts the transaction before factory creates it, so that a concurrent shutdown cannot miss it. */
    CompositeTransaction createTransaction(Supplier<CompositeTransaction> factory) {
        OpenTransaction entry = new OpenTransaction();
        openTransactions.add(entry);
        try {
            CompositeTransaction transaction = factory.get();
            transaction.addSubTxAwareParticipant(entry);
            return transaction;
        } catch (RuntimeException exception) {
            openTransactions.remove(entry);
            throw exception;
        }
    }

    @Override
    public void beforeInit() {
    }

    @Override
    public void afterInit() {
    }

    @Override
    public void afterShutdown() {
        int openCount = openTransactions.size();
        if (openCount > 0) {
            throw new IllegalStateException("Atomikos has stopped, but stays installed, because the SQL statements of "
                    + openCount + " open transactions would commit alone; stop the workers before closing it. To"
                    + " restart it in this JVM, complete those transactions and close it again");
        }
    }
}
