package io.xalog.client.jdbc;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import javax.transaction.xa.XAResource;

/** For the managers' adapters: Hibernate skips its flush at commit, without an error, once its factory is closed. */
public final class HibernateFactories {
    /** Each element tells whether one factory is closed. */
    private static final List<BooleanSupplier> OPEN_FACTORIES = new CopyOnWriteArrayList<>();
    private static final AtomicLong CLOSE_COUNT = new AtomicLong();

    private HibernateFactories() {
    }

    static void addFactory(BooleanSupplier isClosed) {
        // Releases the closed factories of a JVM that runs no transactions.
        countClosedFactories();
        OPEN_FACTORIES.add(isClosed);
    }

    /** Includes every factory that has closed before the call. */
    public static long countClosedFactories() {
        if (OPEN_FACTORIES.stream().anyMatch(BooleanSupplier::getAsBoolean)) {
            removeClosedFactories();
        }
        return CLOSE_COUNT.get();
    }

    private static synchronized void removeClosedFactories() {
        for (BooleanSupplier isClosed : OPEN_FACTORIES) {
            if (isClosed.getAsBoolean()) {
                // In this order, so that a concurrent caller sees either the factory or the count.
                CLOSE_COUNT.incrementAndGet();
                OPEN_FACTORIES.remove(isClosed);
            }
        }
    }

    /**
     * Throws IllegalStateException if resources has one of xalog's, and a factory has closed since the transaction
     * began with initialCloseCount. Must run after Hibernate's synchronization.
     */
    public static void checkNoneClosed(long initialCloseCount, Collection<XAResource> resources) {
        if (countClosedFactories() != initialCloseCount && SupportedResources.hasXalogResource(resources)) {
            throw new IllegalStateException("an EntityManagerFactory of Hibernate has closed during this transaction,"
                    + " which could therefore commit without its entities");
        }
    }
}
