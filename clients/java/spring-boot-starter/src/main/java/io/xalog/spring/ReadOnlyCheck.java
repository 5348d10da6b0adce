package io.xalog.spring;

import com.arjuna.ats.internal.jta.transaction.arjunacore.TransactionImple;
import io.xalog.client.FleetResources;
import jakarta.transaction.Status;
import jakarta.transaction.TransactionSynchronizationRegistry;
import java.util.List;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.util.Assert;

/** Rolls back a read-only transaction that has written to a store, because Spring disables its flush. Requires JPA. */
record ReadOnlyCheck(PersistenceUnitCheck unitCheck, TransactionSynchronizationRegistry registry)
        implements TransactionSynchronization {
    /** The other synchronizations release the EntityManagers. */
    @Override
    public int getOrder() {
        return HIGHEST_PRECEDENCE;
    }

    /** Spring only logs an exception from here, so a JTA synchronization throws it. */
    @Override
    public void beforeCompletion() {
        registerJtaSynchronization();
    }

    void registerJtaSynchronization() {
        if (registry.getTransactionStatus() == Status.STATUS_ACTIVE) {
            boolean hadEntityManager = hasEntityManager();
            registry.registerInterposedSynchronization(new EntityManagerFactoryCheck.BeforeCompletion(() -> {
                // An EntityManager that a later beforeCompletion hook creates is still bound during the JTA commit.
                if (hadEntityManager || hasEntityManager()) {
                    checkNoWrites();
                }
            }));
        }
    }

    private boolean hasEntityManager() {
        return TransactionSynchronizationManager.getResourceMap().entrySet().stream().anyMatch(
                entry -> entry.getValue() instanceof EntityManagerHolder && !unitCheck.isSkipped(entry.getKey()));
    }

    /** Whether the thread's transaction has written to a store. */
    static boolean hasStoreWrites() {
        return List.copyOf(TransactionImple.getTransaction().getResources().values()).stream()
                .anyMatch(branch -> FleetResources.hasWrites(branch.xid()));
    }

    private static void checkNoWrites() {
        Assert.state(!hasStoreWrites(),
                "a transaction with readOnly = true has written to xalog, and would commit without its JPA entities;"
                        + " remove readOnly from the outermost @Transactional");
    }
}
