package io.xalog.spring;

import jakarta.persistence.EntityManager;
import jakarta.persistence.PersistenceException;
import org.hibernate.HibernateException;
import org.hibernate.collection.spi.PersistentCollection;
import org.hibernate.engine.spi.SessionImplementor;
import org.hibernate.resource.transaction.backend.jta.internal.JtaTransactionCoordinatorImpl;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.util.ObjectUtils;

/** The state of an EntityManager that JPA's API does not expose. Requires Hibernate. */
final class HibernateSessions {
    private HibernateSessions() {
    }

    /** Returns null if manager is closed, or belongs to another provider. */
    private static SessionImplementor findSession(EntityManager manager) {
        try {
            return manager.unwrap(SessionImplementor.class);
        } catch (PersistenceException | IllegalStateException unavailableSession) {
            return null;
        }
    }

    /** Whether manager is known to have no entity and no proxy. */
    static boolean isEmpty(EntityManager manager) {
        SessionImplementor session = findSession(manager);
        try {
            return session != null
                    && ObjectUtils.isEmpty(session.getPersistenceContextInternal().getEntityHoldersByKey());
        } catch (LinkageError missingMethod) {
            // The method is internal to Hibernate, but the public entity count omits uninitialized proxies.
            return false;
        }
    }

    static boolean isUnloadedCollection(Object value) {
        return value instanceof PersistentCollection<?> collection && !collection.wasInitialized();
    }

    /**
     * Hibernate would join manager to whichever transaction the thread has at a lazy load, and flush or clear it with
     * that one, even while Spring has suspended it. Spring joins it explicitly. There is no setter.
     */
    static void disableAutomaticJoin(EntityManager manager) {
        SessionImplementor session = findSession(manager);
        if (session != null && session.getTransactionCoordinator() instanceof JtaTransactionCoordinatorImpl jta) {
            new DirectFieldAccessor(jta).setPropertyValue("autoJoinTransactions", false);
        }
    }

    /**
     * After a timeout, Narayana rolls back on another thread, and Hibernate defers its cleanup to the next call on
     * manager. That call would fail an unrelated transaction.
     */
    static void completeDelayedRollback(EntityManager manager) {
        SessionImplementor session = findSession(manager);
        if (session != null && session.getTransactionCoordinator() instanceof JtaTransactionCoordinatorImpl jta) {
            try {
                jta.getSynchronizationCallbackCoordinator().processAnyDelayedAfterCompletion();
            } catch (HibernateException reportedRollback) {
                // Hibernate throws after the completion. The transaction's caller gets the rollback from Spring.
            }
        }
    }
}
