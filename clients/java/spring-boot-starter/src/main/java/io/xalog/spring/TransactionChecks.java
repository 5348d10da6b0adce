package io.xalog.spring;

import com.arjuna.ats.jta.common.jtaPropertyManager;
import io.xalog.client.Retries;
import jakarta.transaction.TransactionSynchronizationRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.springframework.beans.factory.DisposableBean;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.transaction.TransactionExecution;
import org.springframework.transaction.TransactionExecutionListener;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** Keeps the database work that Spring manages inside each JTA transaction of one manager. */
final class TransactionChecks implements DisposableBean {
    private final JtaTransactionManager manager;
    private final EntityManagerFactoryCheck factoryCheck;
    private final SourceVerdicts verdicts = new SourceVerdicts();
    private final DataSourceCheck sourceCheck;
    /** Null without JPA. */
    private final PersistenceUnitCheck unitCheck = OptionalLibraries.HAS_JPA ? new PersistenceUnitCheck() : null;
    /** Null without JPA. */
    private final BoundEntityManagers entityManagers = unitCheck == null ? null : new BoundEntityManagers(unitCheck);
    private final TransactionSynchronizationRegistry registry =
            jtaPropertyManager.getJTAEnvironmentBean().getTransactionSynchronizationRegistry();
    /** Not a bean, which Spring Boot would add to every manager. */
    private final TransactionExecutionListener listener = new BeginListener();
    private final BooleanSupplier retryStateCheck = () -> EarlierEntities.mayExistInThread();
    /** Until then, it is unknown which sources the application has listed. */
    private volatile boolean hasCheckedBeans;

    private final class BeginListener implements TransactionExecutionListener {
        @Override
        public void beforeBegin(TransactionExecution transaction) {
            if (hasCheckedBeans && OptionalLibraries.HAS_SPRING_JDBC) {
                sourceCheck.checkNewTargets();
            }
            if (entityManagers != null) {
                entityManagers.checkNoneShared(transaction);
            }
        }

        /** An exception from here would leave the transaction open, so the commit throws it. */
        @Override
        public void afterBegin(TransactionExecution transaction, Throwable beginFailure) {
            if (beginFailure != null || !TransactionSynchronizationManager.isSynchronizationActive()) {
                return;
            }
            try {
                TransactionSynchronizationManager.registerSynchronization(new OpenTransactionRollback(
                        manager.getTransactionManager(), registry, registry.getTransactionKey()));
                // Spring ignores the beforeCompletion of a synchronization that another one registers in that phase.
                registerReadOnlyCheck();
                if (OptionalLibraries.HAS_SPRING_JDBC) {
                    watchConnections();
                }
                if (entityManagers != null) {
                    registry.putResource(TransactionChecks.this, true);
                    EarlierEntities.watchTransaction();
                    entityManagers.joinTransaction(transaction);
                }
            } catch (RuntimeException failure) {
                TransactionSynchronizationManager.registerSynchronization(new TransactionSynchronization() {
                    @Override
                    public void beforeCommit(boolean isReadOnly) {
                        throw failure;
                    }
                });
            }
        }
    }

    TransactionChecks(JtaTransactionManager manager, EntityManagerFactoryCheck factoryCheck, Set<String> skippedNames) {
        this.manager = manager;
        this.factoryCheck = factoryCheck;
        sourceCheck = new DataSourceCheck(manager, skippedNames, verdicts);
        configureManager();
    }

    /** Must run again after the customizers, which may replace the listeners or set the flag. */
    private void configureManager() {
        // The application's collection may be immutable, or in use by another context's transactions.
        List<TransactionExecutionListener> listeners =
                new CopyOnWriteArrayList<>(manager.getTransactionExecutionListeners());
        listeners.remove(listener);
        listeners.add(listener);
        manager.setTransactionExecutionListeners(listeners);
        // A failed JTA commit leaves nothing to roll back, and Spring would report an unknown outcome as a rollback.
        manager.setRollbackOnCommitFailure(false);
    }

    void checkBeans(ListableBeanFactory beans) {
        configureManager();
        sourceCheck.checkBeans(beans);
        if (unitCheck != null) {
            unitCheck.checkBeans(beans, sourceCheck);
            Retries.addStateCheck(retryStateCheck);
        }
        hasCheckedBeans = true;
    }

    /** Must run in each call of getSession. The transaction has a resource with this key if Spring began it. */
    void checkEntityManagers() {
        if (entityManagers != null && registry.getResource(this) == null) {
            entityManagers.checkNoneAvailable();
        }
    }

    /** Must run when the thread's transaction enlists xalog. JTA may have begun it without Spring's listeners. */
    void registerChecks() {
        factoryCheck.registerCheck(registry);
        if (hasCheckedBeans && OptionalLibraries.HAS_SPRING_JDBC
                && TransactionSynchronizationManager.isSynchronizationActive()) {
            ConnectionCheck.watchTransaction(verdicts, registry).recordXalogEnlistment();
        }
    }

    /**
     * A statement commits at once, so the check cannot wait for getSession. If several contexts share the manager, only
     * that call tells whose list of sources applies.
     */
    private void watchConnections() {
        ConnectionCheck check = ConnectionCheck.watchTransaction(verdicts, registry);
        if (hasCheckedBeans
                && manager.getTransactionExecutionListeners().stream().filter(BeginListener.class::isInstance)
                        .allMatch(listener::equals)) {
            check.startBorrowChecks();
        }
    }

    private void registerReadOnlyCheck() {
        if (unitCheck != null && TransactionSynchronizationManager.isCurrentTransactionReadOnly()) {
            TransactionSynchronizationManager.registerSynchronization(new ReadOnlyCheck(unitCheck, registry));
        }
    }

    /** The manager may belong to a parent context, which stays open. */
    @Override
    public void destroy() {
        Retries.removeStateCheck(retryStateCheck);
        List<TransactionExecutionListener> listeners = new ArrayList<>(manager.getTransactionExecutionListeners());
        listeners.remove(listener);
        manager.setTransactionExecutionListeners(listeners);
    }
}
