package io.xalog.client.narayana;

import jakarta.transaction.Synchronization;
import java.util.ArrayList;
import java.util.List;

/**
 * DBCP's completion listeners that Narayana has refused for one transaction. Without its listener, a connection never
 * returns to the pool, or keeps the transaction's physical connection. Their beforeCompletion methods are empty.
 */
final class DbcpListeners {
    private final List<Synchronization> listeners = new ArrayList<>();
    private boolean isCompleted;

    /** Returns false if the transaction has completed. */
    synchronized boolean tryAddListener(Synchronization listener) {
        return !isCompleted && listeners.add(listener);
    }

    /** Only the first call has an effect. */
    void notifyListeners(int status) {
        synchronized (this) {
            if (isCompleted) {
                return;
            }
            isCompleted = true;
        }
        listeners.forEach(listener -> listener.afterCompletion(status));
    }
}
