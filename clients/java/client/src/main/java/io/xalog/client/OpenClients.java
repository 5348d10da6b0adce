package io.xalog.client;

import java.lang.System.Logger.Level;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** This JVM's open clients, through which a resource from a transaction manager's log reaches its store. */
final class OpenClients {
    private static final System.Logger LOGGER = System.getLogger(OpenClients.class.getName());
    private static final Set<XalogClient> CLIENTS = ConcurrentHashMap.newKeySet();

    private OpenClients() {
    }

    static void addClient(XalogClient client) {
        CLIENTS.add(client);
    }

    static void removeClient(XalogClient client) {
        CLIENTS.remove(client);
    }

    /** Connects the clients that do not know their store yet, if necessary. Returns null if none matches. */
    static XalogClient findClient(String storeId) {
        for (XalogClient client : CLIENTS) {
            if (storeId != null && storeId.equals(client.getKnownStoreId())) {
                return client;
            }
        }
        for (XalogClient client : CLIENTS) {
            try {
                if (client.getKnownStoreId() == null && client.getStoreId().equals(storeId)) {
                    return client;
                }
            } catch (XalogException exception) {
                LOGGER.log(Level.DEBUG, "cannot get the store ID of " + client, exception);
            }
        }
        return null;
    }
}
