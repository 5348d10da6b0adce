package io.xalog.spring;

import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.orm.jpa.EntityManagerFactoryUtils;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.transaction.TransactionExecution;
import org.springframework.transaction.support.DefaultTransactionStatus;
import org.springframework.transaction.support.ResourceHolderSynchronization;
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
            if (readSuspendedField(transaction, "suspendedResources") != null || manager.isJoinedToTransaction()) {
                throw new IllegalTransactionStateException("this transaction would share its EntityManager with a"
                        + " suspended one that Spring did not begin" + ADVICE);
            }
        }
    }

    /** Must follow Spring's begin. Spring then also suspends each with the transaction, and clears it at a rollback. */
    void joinTransaction(TransactionExecution transaction) {
        if (OptionalLibraries.HAS_HIBERNATE) {
            Stream.concat(listHolders().values().stream(), streamSuspendedHolders(transaction))
                    .forEach(BoundEntityManagers::disableAutomaticJoin);
        }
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

    private static void disableAutomaticJoin(EntityManagerHolder holder) {
        try {
            HibernateSessions.disableAutomaticJoin(holder.getEntityManager());
        } catch (IllegalStateException emptyHolder) {
            // Spring 7 removes a transaction's own EntityManager from its holder before the afterCommit hooks.
        }
    }

    /** Spring has no getters. Returns null if the begin of transaction has suspended nothing. */
    private static Object readSuspendedField(TransactionExecution transaction, String name) {
        return transaction instanceof DefaultTransactionStatus status && status.getSuspendedResources() != null
                ? new DirectFieldAccessor(status.getSuspendedResources()).getPropertyValue(name) : null;
    }

    /** Includes those of a scope without a transaction, as with SUPPORTS, for which Spring calls no listener. */
    private Stream<EntityManagerHolder> streamSuspendedHolders(TransactionExecution transaction) {
        if (!(readSuspendedField(transaction, "suspendedSynchronizations") instanceof List<?> synchronizations)) {
            return Stream.empty();
        }
        return synchronizations.stream().filter(ResourceHolderSynchronization.class::isInstance)
                .map(DirectFieldAccessor::new)
                .filter(fields -> isCheckedHolder(
                        fields.getPropertyValue("resourceKey"), fields.getPropertyValue("resourceHolder")))
                .map(fields -> (EntityManagerHolder) fields.getPropertyValue("resourceHolder"));
    }

    /** A subclass of the holder belongs to Hibernate's native API, whose flush mode Spring sets at its own join. */
    private boolean isCheckedHolder(Object key, Object value) {
        return key instanceof EntityManagerFactory && value.getClass() == EntityManagerHolder.class
                && !unitCheck.isSkipped(key);
    }

    private Map<EntityManagerFactory, EntityManagerHolder> listHolders() {
        Map<EntityManagerFactory, EntityManagerHolder> holders = new HashMap<>();
        TransactionSynchronizationManager.getResourceMap().forEach((key, value) -> {
            if (isCheckedHolder(key, value)) {
                holders.put((EntityManagerFactory) key, (EntityManagerHolder) value);
            }
        });
        return holders;
    }
}
