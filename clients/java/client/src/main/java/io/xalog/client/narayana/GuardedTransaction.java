package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.common.Uid;
import com.arjuna.ats.arjuna.coordinator.ActionStatus;
import com.arjuna.ats.arjuna.coordinator.BasicAction;
import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionImple;
import io.xalog.client.DbcpCalls;
import jakarta.transaction.RollbackException;
import jakarta.transaction.Status;
import jakarta.transaction.SystemException;
import javax.transaction.xa.XAResource;

/** Keeps DBCP's connections from joining a rollback-only transaction, with exceptions that DBCP does not ignore. */
final class GuardedTransaction extends TransactionImple {
    /** The latest transaction that the thread has begun since {@link #installListener}. */
    private static final ThreadLocal<Uid> NEW_TRANSACTION = new ThreadLocal<>();
    /** Set from {@link #getStatus} until the lookup that follows it. */
    private static final ThreadLocal<Uid> JOINED_TRANSACTION = new ThreadLocal<>();

    private GuardedTransaction(BasicAction action) {
        super(action);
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
     * In a transaction that was not replaced, the lookup also fails for a connection that has joined.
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
        int status = super.getStatus();
        if (status == Status.STATUS_MARKED_ROLLBACK && DbcpCalls.isCalledByDbcpMethod("isActive")
                && !DbcpCalls.isCalledByDbcpMethod("addTransactionContextListener") && getTransaction() == this) {
            JOINED_TRANSACTION.set(get_uid());
        }
        return status;
    }

    /** Another thread can call setRollbackOnly after {@link #checkLookup}. */
    @Override
    public boolean enlistResource(XAResource resource, Object[] parameters) throws RollbackException, SystemException {
        try {
            return super.enlistResource(resource, parameters);
        } catch (RollbackException exception) {
            if (DbcpCalls.isCalledByDbcp()) {
                throw new IllegalStateException(DbcpCalls.REFUSAL_MESSAGE, exception);
            }
            throw exception;
        }
    }
}
