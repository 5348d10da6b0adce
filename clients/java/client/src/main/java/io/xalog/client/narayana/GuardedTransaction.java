package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.common.Uid;
import com.arjuna.ats.arjuna.coordinator.ActionStatus;
import com.arjuna.ats.arjuna.coordinator.BasicAction;
import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionImple;
import io.xalog.client.DbcpCalls;
import jakarta.transaction.RollbackException;
import jakarta.transaction.SystemException;
import javax.transaction.xa.XAResource;

/** Fails DBCP's enlistment in a rollback-only transaction with an exception that DBCP does not ignore. */
final class GuardedTransaction extends TransactionImple {
    /** The latest transaction that the thread has begun since {@link #installListener}. */
    private static final ThreadLocal<Uid> NEW_TRANSACTION = new ThreadLocal<>();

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

    /** In a transaction that was not replaced, this fails DBCP's lookup, also for a connection that is enlisted. */
    static void checkLookup(BasicAction action) {
        if (action.status() == ActionStatus.ABORT_ONLY
                && !(getTransaction(action.get_uid()) instanceof GuardedTransaction) && DbcpCalls.isCalledByDbcp()) {
            throw new IllegalStateException(DbcpCalls.REFUSAL_MESSAGE);
        }
    }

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
