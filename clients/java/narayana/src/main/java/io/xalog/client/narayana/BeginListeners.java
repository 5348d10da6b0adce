package io.xalog.client.narayana;

import com.arjuna.ats.arjuna.common.Uid;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Consumer;

/** For the Spring Boot starter: callbacks on each thread that begins a transaction, before it has that transaction. */
public final class BeginListeners {
    private static final Set<Consumer<Uid>> LISTENERS = new CopyOnWriteArraySet<>();
    private static boolean isInstalled;

    private BeginListeners() {
    }

    /** Requires that Narayana is configured. */
    public static synchronized void addListener(Consumer<Uid> listener) {
        if (!isInstalled) {
            isInstalled = true;
            NewTransaction.installListener(
                    transaction -> LISTENERS.forEach(callback -> callback.accept((Uid) transaction.getId())));
        }
        LISTENERS.add(listener);
    }

    public static void removeListener(Consumer<Uid> listener) {
        LISTENERS.remove(listener);
    }
}
