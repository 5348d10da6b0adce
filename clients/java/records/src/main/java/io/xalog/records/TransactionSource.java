package io.xalog.records;

import io.xalog.client.XalogClient;
import io.xalog.client.XalogFleet;
import io.xalog.client.XalogSession;
import jakarta.transaction.TransactionManager;
import java.util.function.Function;

/** Connects {@link Records} to the stores and to a transaction manager. Spring Boot configures its own. */
public interface TransactionSource {
    XalogClient getClient(String storeName);

    boolean hasTransaction();

    /** Begins a transaction, calls work with its sessions by store name, and commits unless work throws. */
    <R> R callTransaction(Function<Function<String, XalogSession>, R> work);

    /** For an application without Spring. The fleet must be from a file, and registered with the manager. */
    static TransactionSource fromFleet(XalogFleet fleet, TransactionManager manager) {
        return new JtaTransactionSource(fleet, manager);
    }
}
