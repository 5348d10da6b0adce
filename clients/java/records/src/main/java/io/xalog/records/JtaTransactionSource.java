package io.xalog.records;

import static com.google.common.base.Preconditions.checkState;

import io.xalog.client.FleetSession;
import io.xalog.client.XalogClient;
import io.xalog.client.XalogFleet;
import io.xalog.client.XalogSession;
import jakarta.transaction.HeuristicMixedException;
import jakarta.transaction.HeuristicRollbackException;
import jakarta.transaction.NotSupportedException;
import jakarta.transaction.RollbackException;
import jakarta.transaction.Status;
import jakarta.transaction.SystemException;
import jakarta.transaction.TransactionManager;
import jakarta.transaction.TransactionalException;
import java.util.function.Function;

/** Implements {@link TransactionSource#fromFleet}. The manager's checked exceptions become the cause of another. */
record JtaTransactionSource(XalogFleet fleet, TransactionManager manager) implements TransactionSource {
    @Override
    public XalogClient getClient(String storeName) {
        return fleet.getClient(storeName);
    }

    @Override
    public boolean hasTransaction() {
        try {
            return manager.getStatus() != Status.STATUS_NO_TRANSACTION;
        } catch (SystemException exception) {
            throw new TransactionalException(exception.toString(), exception);
        }
    }

    @Override
    public <R> R callTransaction(Function<Function<String, XalogSession>, R> work) {
        try {
            manager.begin();
            R result;
            try {
                FleetSession session = fleet.createSession();
                checkState(manager.getTransaction().enlistResource(session.getXAResource()),
                        "the transaction manager refused to enlist the fleet; see its log");
                result = work.apply(session::getSession);
            } catch (Throwable failure) {
                manager.rollback();
                throw failure;
            }
            manager.commit();
            return result;
        } catch (NotSupportedException | RollbackException | HeuristicMixedException | HeuristicRollbackException
                | SystemException exception) {
            throw new TransactionalException(exception.toString(), exception);
        }
    }
}
