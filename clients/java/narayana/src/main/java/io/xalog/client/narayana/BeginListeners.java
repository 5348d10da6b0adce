package io.xalog.client.narayana;

import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;

/** For the Spring Boot starter: callbacks on each thread that begins a transaction, before it has that transaction. */
public final class BeginListeners {
    private static final Set<Runnable> LISTENERS = new CopyOnWriteArraySet<>();
    private static boolean isInstalled;

    private BeginListeners() {
    }

    /** Requires that Narayana is configured. */
    public static synchronized void addListener(Runnable listener) {
        if (!isInstalled) {
            isInstalled = true;
            NewTransaction.installListener(transaction -> LISTENERS.forEach(Runnable::run));
        }
        LISTENERS.add(listener);
    }

    public static void removeListener(Runnable listener) {
        LISTENERS.remove(listener);
    }
}
