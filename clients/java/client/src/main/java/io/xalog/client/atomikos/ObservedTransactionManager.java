package io.xalog.client.atomikos;

import com.atomikos.icatch.CompositeTransaction;
import com.atomikos.icatch.CompositeTransactionManager;
import com.atomikos.icatch.Propagation;
import com.atomikos.icatch.SysException;
import com.atomikos.icatch.config.Configuration;
import com.atomikos.icatch.jta.TransactionManagerImp;
import com.atomikos.recovery.TxState;
import io.xalog.client.DbcpCalls;
import java.util.function.Supplier;

/** Runs listener on each thread that has become associated with a transaction. Atomikos has no event for that. */
record ObservedTransactionManager(CompositeTransactionManager manager, Runnable listener, ShutdownCheck shutdownCheck,
        CoordinatorObserver observer) implements CompositeTransactionManager {

    /** Wraps the manager of this run of Atomikos, whether or not its JTA plugin has been initialized yet. */
    static void installListener(CoordinatorObserver observer, Runnable listener) {
        CompositeTransactionManager observed = new ObservedTransactionManager(
                Configuration.getCompositeTransactionManager(), listener, ShutdownCheck.installCheck(), observer);
        Configuration.installCompositeTransactionManager(observed);
        TransactionManagerImp.installTransactionManager(observed);
    }

    @Override
    public CompositeTransaction createCompositeTransaction(long timeout) {
        return createObservedTransaction(() -> manager.createCompositeTransaction(timeout));
    }

    @Override
    public CompositeTransaction recreateCompositeTransaction(Propagation propagation) {
        return createObservedTransaction(() -> manager.recreateCompositeTransaction(propagation));
    }

    private CompositeTransaction createObservedTransaction(Supplier<CompositeTransaction> factory) {
        CompositeTransaction transaction = shutdownCheck.createTransaction(factory);
        transaction.addSubTxAwareParticipant(new OnePhaseCheck(observer));
        listener.run();
        return transaction;
    }

    @Override
    public void resume(CompositeTransaction transaction) {
        manager.resume(transaction);
        listener.run();
    }

    @Override
    public CompositeTransaction suspend() {
        return manager.suspend();
    }

    /** DBCP looks up the transaction before it borrows a connection, and before it creates a statement. */
    @Override
    public CompositeTransaction getCompositeTransaction() {
        CompositeTransaction transaction = manager.getCompositeTransaction();
        if (transaction != null && transaction.getState() == TxState.MARKED_ABORT && DbcpCalls.isCalledByDbcp()) {
            throw new SysException(DbcpCalls.REFUSAL_MESSAGE);
        }
        if (transaction != null) {
            observer.findResources(transaction.getCompositeCoordinator().getCoordinatorId())
                    .ifPresent(BranchResources::recordResources);
        }
        return transaction;
    }

    @Override
    public CompositeTransaction getCompositeTransaction(String transactionId) {
        return manager.getCompositeTransaction(transactionId);
    }
}
