package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.AtomicAction;
import com.arjuna.ats.arjuna.common.Uid;
import com.arjuna.ats.arjuna.coordinator.ActionStatus;
import com.arjuna.ats.arjuna.coordinator.BasicAction;
import com.arjuna.ats.arjuna.exceptions.ObjectStoreException;
import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionImple;
import com.arjuna.ats.jta.common.jtaPropertyManager;
import com.arjuna.ats.jta.xa.XAModifier;
import io.xalog.client.ManagerAdapter;
import io.xalog.client.jdbc.DbcpCalls;
import io.xalog.client.jdbc.PostgresBranches;
import jakarta.transaction.RollbackException;
import jakarta.transaction.Status;
import jakarta.transaction.Synchronization;
import jakarta.transaction.SystemException;
import java.io.IOException;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/**
 * Keeps a pool from running statements outside the transaction after a failed enlistment. Also checks the PostgreSQL
 * branches that {@link HistorySynchronization} cannot inspect.
 */
final class GuardedTransaction extends TransactionImple {
    /** The latest transaction that the thread has begun since {@link #installListener}. */
    private static final ThreadLocal<Uid> NEW_TRANSACTION = new ThreadLocal<>();
    /** Set from {@link #getStatus} until the lookup that follows it. */
    private static final ThreadLocal<Uid> JOINED_TRANSACTION = new ThreadLocal<>();
    /** The key under which Agroal has stored the connection that the thread enlists next. */
    private static final ThreadLocal<Object> AGROAL_KEY = new ThreadLocal<>();
    private static final NarayanaFields FIELDS = new NarayanaFields();

    private final BasicAction coordinator;
    private final DbcpListeners dbcpListeners = new DbcpListeners();
    private final Thread firstThread = Thread.currentThread();
    /**
     * Whether setRollbackOnly may have run while DBCP was registering a listener, for which it reads the status. If a
     * TransactionSynchronizationRegistry refuses that, DBCP takes the connection for joined without enlisting it.
     */
    private volatile boolean isSharedBetweenThreads;

    private GuardedTransaction(BasicAction action) {
        super(action);
        coordinator = action;
        // At the timeout, Derby would roll its branch back and return the connection to auto-commit mode.
        FIELDS.disableResourceTimeouts(this);
    }

    /** The timeout that Narayana would have passed to each resource, or 0. */
    int getResourceTimeoutSeconds() {
        return jtaPropertyManager.getJTAEnvironmentBean().isXaTransactionTimeoutEnabled()
                && coordinator instanceof AtomicAction action ? Math.max(action.getTimeout(), 0) : 0;
    }

    static void installListener() {
        CheckedActions.decorateFactory(factory -> (uid, actionType) -> {
            NEW_TRANSACTION.set(uid);
            return factory.getCheckedAction(uid, actionType);
        });
    }

    /**
     * Must run in the first lookup of transaction, when it has no state and no caller has a reference to it. Returns
     * the object that the lookups find from now on. An imported transaction is a subclass, and is not replaced.
     */
    static TransactionImple replaceIfNew(TransactionImple transaction, BasicAction action) {
        if (transaction.getClass() != TransactionImple.class || !action.get_uid().equals(NEW_TRANSACTION.get())) {
            return transaction;
        }
        TransactionImple replacement = new GuardedTransaction(action);
        putTransaction(replacement);
        return replacement;
    }

    /**
     * Fails DBCP's lookup of a rollback-only transaction, unless the connection has already joined it. After the
     * lookup, DBCP borrows a connection and records it as joined, even if it cannot register its completion listener.
     * In a transaction that was not replaced, or that several threads use, it also fails for a joined connection.
     */
    static void checkLookup(BasicAction action) {
        if (action.status() != ActionStatus.ABORT_ONLY || !isDbcpLookup()) {
            return;
        }
        boolean hasJoined = action.get_uid().equals(JOINED_TRANSACTION.get());
        JOINED_TRANSACTION.remove();
        if (!hasJoined) {
            // TransactionManager.getTransaction declares this exception, and DBCP converts it to SQLException.
            throwUnchecked(new SystemException(DbcpCalls.REFUSAL_MESSAGE));
        }
    }

    /** False in a lookup that the client nests in DBCP's, so that each of DBCP's is checked once. */
    private static boolean isDbcpLookup() {
        return DbcpCalls.isCalledByDbcpMethod("getActiveTransactionContext") && StackWalker.getInstance().walk(frames ->
                frames.filter(frame -> frame.getClassName().equals(BasicAction.class.getName())
                        && frame.getMethodName().equals("Current")).count()) == 1;
    }

    @SuppressWarnings("unchecked")
    private static <E extends Exception> void throwUnchecked(Exception exception) throws E {
        throw (E) exception;
    }

    /** Only for a connection that has joined a transaction, DBCP reads its status right before the lookup. */
    @Override
    public int getStatus() throws SystemException {
        recordThread();
        int status = super.getStatus();
        if (status == Status.STATUS_MARKED_ROLLBACK && !isSharedBetweenThreads
                && DbcpCalls.isCalledByDbcpMethod("isActive")
                && !DbcpCalls.isCalledByDbcpMethod("addTransactionContextListener") && getTransaction() == this) {
            JOINED_TRANSACTION.set(get_uid());
        }
        return status;
    }

    @Override
    public void setRollbackOnly(String reason) throws SystemException {
        recordThread();
        super.setRollbackOnly(reason);
    }

    private void recordThread() {
        if (Thread.currentThread() != firstThread) {
            isSharedBetweenThreads = true;
        }
    }

    /**
     * Narayana refuses synchronization in a rollback-only transaction, and once the interposed ones are running. DBCP
     * has recorded its connection as joined by then, and would not enlist it after an IllegalStateException.
     */
    @Override
    public void registerSynchronization(Synchronization synchronization) throws RollbackException, SystemException {
        try {
            super.registerSynchronization(synchronization);
        } catch (RollbackException | IllegalStateException exception) {
            if (!DbcpCalls.isCalledByDbcpMethod("addTransactionContextListener")
                    || !dbcpListeners.tryAddListener(synchronization)) {
                throw exception;
            }
        }
    }

    DbcpListeners getDbcpListeners() {
        return dbcpListeners;
    }

    @Override
    public void putTxLocalResource(Object key, Object value) {
        super.putTxLocalResource(key, value);
        if (isInPackage(value, "io.agroal.")) {
            AGROAL_KEY.set(key);
        }
    }

    private static boolean isInPackage(Object object, String packagePrefix) {
        return object != null && object.getClass().getName().startsWith(packagePrefix);
    }

    /** TransactionalDriver passes its connection, and then its modifier if it has one. */
    private static void checkTransactionalDriver(Object[] parameters) {
        if (parameters != null && parameters.length == 1
                && isInPackage(parameters[0], "com.arjuna.ats.internal.jdbc.")) {
            throw new IllegalStateException("TransactionalDriver would release this connection before its"
                    + " transaction completes; use an XA pool, or first call"
                    + " ModifierFactory.putModifier(driverName, -1, -1,"
                    + " SupportsMultipleConnectionsModifier.class.getName()) with the result of"
                    + " DatabaseMetaData.getDriverName(), such as \"PostgreSQL JDBC Driver\"");
        }
    }

    /** Another thread can call setRollbackOnly after {@link #checkLookup}. */
    @Override
    public boolean enlistResource(XAResource resource, Object[] parameters) throws RollbackException, SystemException {
        checkTransactionalDriver(parameters);
        Object agroalKey = AGROAL_KEY.get();
        AGROAL_KEY.remove();
        boolean isEnlisted = false;
        try {
            isEnlisted = super.enlistResource(resource, parameters);
            return isEnlisted;
        } catch (RollbackException exception) {
            if (DbcpCalls.isCalledByDbcp()) {
                throw new IllegalStateException(DbcpCalls.REFUSAL_MESSAGE, exception);
            }
            throw exception;
        } finally {
            if (!isEnlisted && agroalKey != null && isInPackage(resource, "io.agroal.")) {
                // Agroal's next borrow would take the stored connection for enlisted.
                putTxLocalResource(agroalKey, null);
            }
        }
    }

    /** A modifier may return a class that its resource requires. */
    @Override
    protected Xid createXid(boolean isBranch, XAModifier modifier, XAResource resource)
            throws IOException, ObjectStoreException {
        Xid xid = super.createXid(isBranch, modifier, resource);
        return modifier != null || ManagerAdapter.isXalogResource(resource) ? xid : new ObservedXid(xid);
    }

    /** With TMSUCCESS, runs right before the branch's prepare or one-phase commit. */
    @Override
    public void endAssociation(Xid xid, XAResource resource, int flags, int nextState) throws XAException {
        super.endAssociation(xid, resource, flags, nextState);
        if (flags == XAResource.TMSUCCESS
                && xid instanceof ObservedXid observed && observed.hasReachedPostgresDriver()) {
            PostgresBranches.checkHiddenBranch(resource, xid);
        }
    }
}
