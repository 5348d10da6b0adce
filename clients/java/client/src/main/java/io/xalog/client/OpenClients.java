package io.xalog.client;

import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.transaction.xa.XAException;

/**
 * The open clients that are registered for recovery, through which a logged decision or a question about a sibling
 * reaches its store. Any other client may be that of a restored copy, which has the same ID and lacks the branch.
 */
final class OpenClients {
    private static final System.Logger LOGGER = System.getLogger(OpenClients.class.getName());
    private static final Set<XalogClient> CLIENTS = ConcurrentHashMap.newKeySet();
    /** findClient has failed to reach these. Their OrphanResolver connects them in the background. */
    private static final Set<XalogClient> UNREACHED_CLIENTS = ConcurrentHashMap.newKeySet();

    private OpenClients() {
    }

    static synchronized void addClient(XalogClient client) {
        String storeId = client.getKnownStoreId();
        for (XalogClient other : listClients(storeId)) {
            if (!other.isSameNode(client)) {
                throw new IllegalStateException(client + " and " + other + " both have the store ID " + storeId
                        + ", so recovery could not tell them apart; correct the ID, or register only one of them");
            }
        }
        CLIENTS.add(client);
    }

    static void removeClient(XalogClient client) {
        CLIENTS.remove(client);
        UNREACHED_CLIENTS.remove(client);
    }

    /**
     * Connects the clients that do not know their store yet, if necessary, but waits for each only once: a manager
     * replays all its records on one thread. Returns null unless one node matches.
     */
    static XalogClient findClient(String storeId) {
        for (XalogClient client : CLIENTS) {
            try {
                if (client.getKnownStoreId() == null && !UNREACHED_CLIENTS.contains(client)
                        && listClients(storeId).isEmpty()) {
                    client.getStoreId();
                }
            } catch (XalogException exception) {
                UNREACHED_CLIENTS.add(client);
                LOGGER.log(Level.DEBUG, "cannot get the store ID of " + client, exception);
            }
        }
        List<XalogClient> matches = listClients(storeId);
        return !matches.isEmpty() && matches.stream().allMatch(matches.get(0)::isSameNode) ? matches.get(0) : null;
    }

    /** Like {@link #findClient}, for a manager's recovery, which tries again after the exception. */
    static XalogClient getClient(String storeId) throws XAException {
        XalogClient client = findClient(storeId);
        if (client == null) {
            throw XaErrors.createException(
                    XAException.XAER_RMFAIL, "no single registered client reaches store " + storeId);
        }
        return client;
    }

    /**
     * Returns a registered client of foundClient's node that may use xid, or else foundClient. Under access rules,
     * their certificates may belong to different applications. Makes no request if the node has no other client.
     */
    static XalogClient choosePermittedClient(XalogClient foundClient, XalogXid xid) {
        List<XalogClient> candidates = CLIENTS.stream().filter(foundClient::isSameNode).toList();
        for (XalogClient candidate : candidates.size() > 1 ? candidates : List.<XalogClient>of()) {
            try {
                candidate.getNode().getBranch(xid);
                // A client without a pinned ID may have reached another store at that address.
                if (foundClient.getKnownStoreId().equals(candidate.getKnownStoreId())) {
                    return candidate;
                }
            } catch (PermissionDeniedException refusal) {
                LOGGER.log(Level.DEBUG, candidate + " may not use XID " + xid, refusal);
            } catch (XalogException failure) {
                // The caller's own request reports it, and a silent node must not cost a timeout for each client.
                break;
            }
        }
        return foundClient;
    }

    static List<XalogClient> listClients() {
        return List.copyOf(CLIENTS);
    }

    private static List<XalogClient> listClients(String storeId) {
        return CLIENTS.stream().filter(client -> storeId != null && storeId.equals(client.getKnownStoreId())).toList();
    }
}
