package io.xalog.client.atomikos;

import com.atomikos.datasource.xa.XAResourceTransaction;
import com.atomikos.icatch.CompositeTransaction;
import com.atomikos.icatch.CompositeTransactionManager;
import com.atomikos.icatch.Propagation;
import com.atomikos.icatch.SysException;
import com.atomikos.icatch.config.Configuration;
import com.atomikos.icatch.jta.TransactionManagerImp;
import com.google.common.collect.MapMaker;
import java.util.Map;
import java.util.function.Supplier;
import javax.transaction.xa.XAException;

/** Runs listener on each thread that has become associated with a transaction. Atomikos has no event for that. */
record ObservedTransactionManager(CompositeTransactionManager manager, Runnable listener, ShutdownCheck shutdownCheck,
        CoordinatorObserver observer) implements CompositeTransactionManager {
    /** By transaction, the number of suspensions minus that of resumptions. A second thread may resume one. */
    private static final Map<Object, Integer> SUSPENSION_COUNTS = new MapMaker().weakKeys().makeMap();

    static boolean isSuspended(Object transaction) {
        return SUSPENSION_COUNTS.getOrDefault(transaction, 0) > 0;
    }

    /** Wraps the manager of this run of Atomikos, whether or not its JTA plugin has been initialized yet. */
    static void installListener(CoordinatorObserver observer, Runnable listener) {
        CompositeTransactionManager observed = new ObservedTransactionManager(
                Configuration.getCompositeTransactionManager(), listener, ShutdownCheck.installCheck(), observer);
        Configuration.installCompositeTransactionManager(observed);
        TransactionManagerImp.installTransactionManager(observed);
    }

    @Override
    public CompositeTransaction createCompositeTransaction(long timeout) {
        return RepeatingCompletion.wrapTransaction(
                createObservedTransaction(() -> manager.createCompositeTransaction(timeout)));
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
    public void resume(CompositeTransaction wrapper) {
        CompositeTransaction transaction = (CompositeTransaction) RepeatingCompletion.unwrapTransaction(wrapper);
        manager.resume(transaction);
        SUSPENSION_COUNTS.merge(transaction, -1, Integer::sum);
        listener.run();
    }

    @Override
    public CompositeTransaction suspend() {
        CompositeTransaction transaction = manager.getCompositeTransaction();
        if (transaction != null) {
            checkSuspension(transaction);
            SUSPENSION_COUNTS.merge(transaction, 1, Integer::sum);
        }
        return manager.suspend();
    }

    /**
     * The JTA manager detaches the thread, and then suspends the resources from enlistResource, which they may refuse.
     * The thread's next statement would commit alone, so this first suspends and resumes them. Uses fields, because
     * the getters' types differ between Atomikos's javax and jakarta builds.
     */
    private static void checkSuspension(CompositeTransaction transaction) {
        Object jtaManager = PrivateFields.getField(TransactionManagerImp.class, "singleton", null);
        Map<?, ?> jtaTransactions = (Map<?, ?>) PrivateFields.getField(
                TransactionManagerImp.class, "jtaTransactionToCoreTransactionMap", jtaManager);
        Object jtaTransaction;
        synchronized (jtaTransactions) {
            jtaTransaction = jtaTransactions.get(transaction.getTid());
        }
        Map<?, ?> branches = jtaTransaction == null ? Map.of() : (Map<?, ?>) PrivateFields.getField(
                jtaTransaction.getClass(), "xaResourceToResourceTransactionMap_", jtaTransaction);
        for (Object value : branches.values()) {
            XAResourceTransaction branch = (XAResourceTransaction) value;
            try {
                if (!branch.isXaSuspended()) {
                    branch.xaSuspend();
                    branch.xaResume();
                }
            } catch (XAException | RuntimeException exception) {
                if (branch.isXaSuspended()) {
                    // A statement on its connection would run outside the transaction.
                    transaction.setRollbackOnly();
                }
                throw new SysException("the resource " + branch.getResourceName()
                        + " cannot suspend its branch; for a database, use AtomikosDataSourceBean", exception);
            }
        }
    }

    @Override
    public CompositeTransaction getCompositeTransaction() {
        CompositeTransaction transaction = manager.getCompositeTransaction();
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
