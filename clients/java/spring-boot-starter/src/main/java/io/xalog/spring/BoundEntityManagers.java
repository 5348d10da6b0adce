package io.xalog.spring;

import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import java.util.HashMap;
import java.util.Map;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.orm.jpa.EntityManagerFactoryUtils;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.transaction.TransactionExecution;
import org.springframework.transaction.support.DefaultTransactionStatus;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * Gives the thread's EntityManagers, such as that of spring.jpa.open-in-view, the life cycle that they have under
 * JpaTransactionManager. Under JTA, Spring joins one only at its next use, so a transaction that only changes its
 * entities would never flush them. Requires spring-orm and JPA.
 */
record BoundEntityManagers(PersistenceUnitCheck unitCheck) {
    private static final String ADVICE = "; begin the outermost transaction with @Transactional or a"
            + " TransactionTemplate instead of UserTransaction or TransactionManager";

    /**
     * Must precede the begin of transaction. Spring unbinds an EntityManager with the transaction that it has joined it
     * to, so one that is still bound would flush the changes of two open transactions.
     */
    void checkNoneShared(TransactionExecution transaction) {
        for (EntityManagerHolder holder : listHolders().values()) {
            EntityManager manager = holder.getEntityManager();
            if (OptionalLibraries.HAS_HIBERNATE) {
                HibernateSessions.completeDelayedRollback(manager);
            }
            if (hasSuspendedTransaction(transaction) || manager.isJoinedToTransaction()) {
                throw new IllegalTransactionStateException("this transaction would share its EntityManager with a"
                        + " suspended one that Spring did not begin" + ADVICE);
            }
        }
    }

    /** Must follow Spring's begin. Spring then also suspends each with the transaction, and clears it at a rollback. */
    void joinTransaction() {
        listHolders().keySet().forEach(
                factory -> EntityManagerFactoryUtils.doGetTransactionalEntityManager(factory, null, true));
    }

    /**
     * For a transaction that Spring did not begin. It joins no EntityManager to that, and gives each of its scopes
     * another one, which it may bind after this call.
     */
    void checkNoneAvailable() {
        if (!listHolders().isEmpty()
                || unitCheck.hasCheckedFactory() && TransactionSynchronizationManager.isSynchronizationActive()) {
            throw new IllegalTransactionStateException("getSession was called in a request or @Transactional method"
                    + " with JPA, but Spring did not begin the transaction, which could commit without its entities"
                    + ADVICE);
        }
    }

    /** Spring has no getter. Its outer object also exists if only synchronizations are suspended. */
    private static boolean hasSuspendedTransaction(TransactionExecution transaction) {
        return transaction instanceof DefaultTransactionStatus status && status.getSuspendedResources() != null
                && new DirectFieldAccessor(status.getSuspendedResources())
                        .getPropertyValue("suspendedResources") != null;
    }

    /** A subclass of the holder belongs to Hibernate's native API, whose flush mode Spring sets at its own join. */
    private Map<EntityManagerFactory, EntityManagerHolder> listHolders() {
        Map<EntityManagerFactory, EntityManagerHolder> holders = new HashMap<>();
        TransactionSynchronizationManager.getResourceMap().forEach((key, value) -> {
            if (key instanceof EntityManagerFactory factory && value.getClass() == EntityManagerHolder.class
                    && !unitCheck.isSkipped(factory)) {
                holders.put(factory, (EntityManagerHolder) value);
            }
        });
        return holders;
    }
}
