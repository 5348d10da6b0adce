package io.xalog.spring;

import com.arjuna.ats.arjuna.common.Uid;
import com.arjuna.ats.jta.common.jtaPropertyManager;
import io.xalog.client.Retries;
import io.xalog.client.narayana.BeginListeners;
import jakarta.transaction.TransactionSynchronizationRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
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
    private final TransactionSynchronizationRegistry registry =
            jtaPropertyManager.getJTAEnvironmentBean().getTransactionSynchronizationRegistry();
    /** Null without JPA. */
    private final EntityChangeCheck changeCheck = unitCheck == null ? null : new EntityChangeCheck(unitCheck, registry);
    /** Null without JPA or Hibernate. */
    private final UnflushedEntityCheck unflushedCheck = unitCheck == null || !OptionalLibraries.HAS_HIBERNATE
            ? null : new UnflushedEntityCheck(unitCheck, registry);
    /** Not a bean, which Spring Boot would add to every manager. */
    private final TransactionExecutionListener listener = new BeginListener();
    private final Consumer<Uid> jtaBeginListener = this::recordBegin;
    private final BooleanSupplier retryStateCheck = this::mayHaveEarlierEntities;
    private final Supplier<BooleanSupplier> retryChangeCheck = this::createChangeTest;
    /** Until then, it is unknown which sources the application has listed. */
    private volatile boolean hasCheckedBeans;

    private final class BeginListener implements TransactionExecutionListener {
        @Override
        public void beforeBegin(TransactionExecution transaction) {
            if (hasCheckedBeans && OptionalLibraries.HAS_SPRING_JDBC) {
                sourceCheck.checkNewTargets();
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
                if (unitCheck != null) {
                    joinEntityManagers(transaction);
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
            BeginListeners.addListener(jtaBeginListener);
            Retries.addStateCheck(retryStateCheck);
            Retries.addChangeCheck(retryChangeCheck);
        }
        hasCheckedBeans = true;
    }

    /** Requires JPA. */
    boolean mayHaveEarlierEntities() {
        return changeCheck.mayHaveEarlierEntities();
    }

    private BooleanSupplier createChangeTest() {
        return changeCheck.createChangeTest();
    }

    private void recordBegin(Uid uid) {
        changeCheck.watchRollback();
        if (unflushedCheck != null) {
            unflushedCheck.recordBegin(uid);
        }
    }

    /** Must run when the thread's transaction enlists xalog. JTA may have begun it without Spring's listeners. */
    void registerChecks() {
        factoryCheck.registerCheck(registry);
        if (unitCheck != null && registry.getResource(this) == null) {
            joinEntityManagers(null);
        }
        if (changeCheck != null) {
            changeCheck.recordXalogEnlistment();
        }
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

    /** Must run in each call of getSession, after {@link #registerChecks}. */
    void watchScope() {
        if (unflushedCheck != null) {
            unflushedCheck.watchScope();
        }
    }

    private void registerReadOnlyCheck() {
        if (unitCheck != null && TransactionSynchronizationManager.isCurrentTransactionReadOnly()) {
            TransactionSynchronizationManager.registerSynchronization(new ReadOnlyCheck(unitCheck, registry));
        }
    }

    /** Runs once in a transaction, because a later EntityManager may be unsynchronized on purpose. */
    private void joinEntityManagers(TransactionExecution transaction) {
        changeCheck.watchTransaction(transaction);
        if (unflushedCheck != null) {
            unflushedCheck.watchTransaction(transaction != null);
        }
        BoundEntityManagers.joinTransaction(unitCheck);
        registry.putResource(this, true);
    }

    /** The manager may belong to a parent context, which stays open. */
    @Override
    public void destroy() {
        BeginListeners.removeListener(jtaBeginListener);
        Retries.removeStateCheck(retryStateCheck);
        Retries.removeChangeCheck(retryChangeCheck);
        List<TransactionExecutionListener> listeners = new ArrayList<>(manager.getTransactionExecutionListeners());
        listeners.remove(listener);
        manager.setTransactionExecutionListeners(listeners);
    }
}
