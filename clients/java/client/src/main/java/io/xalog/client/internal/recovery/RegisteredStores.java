package io.xalog.client.internal.recovery;

import io.xalog.client.PermissionDeniedException;
import io.xalog.client.XalogException;
import io.xalog.client.XalogXid;
import io.xalog.client.internal.Store;
import io.xalog.client.internal.xa.XaErrors;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.transaction.xa.XAException;

/**
 * The open clients that are registered for recovery, through which a logged decision or a question about a sibling
 * reaches its store. Any other client may be that of a restored copy, which has the same ID and lacks the branch.
 */
public final class RegisteredStores {
    private static final System.Logger LOGGER = System.getLogger(RegisteredStores.class.getName());
    private static final Set<Store> STORES = ConcurrentHashMap.newKeySet();
    /** findClient has failed to reach these. Their OrphanResolver connects them in the background. */
    private static final Set<Store> UNREACHED_STORES = ConcurrentHashMap.newKeySet();

    private RegisteredStores() {
    }

    public static synchronized void addStore(Store store) {
        String storeId = store.getKnownStoreId();
        for (Store other : listStores(storeId)) {
            if (!other.isSameNode(store)) {
                throw new IllegalStateException(store + " and " + other + " both have the store ID " + storeId
                        + ", so recovery could not tell them apart; correct the ID, or register only one of them");
            }
        }
        STORES.add(store);
    }

    public static void removeStore(Store store) {
        STORES.remove(store);
        UNREACHED_STORES.remove(store);
    }

    /**
     * Connects the clients that do not know their store yet, if necessary, but waits for each only once: a manager
     * replays all its records on one thread. Returns null unless one node matches.
     */
    static Store findStore(String storeId) {
        for (Store store : STORES) {
            try {
                if (store.getKnownStoreId() == null && !UNREACHED_STORES.contains(store)
                        && listStores(storeId).isEmpty()) {
                    store.getStoreId();
                }
            } catch (XalogException exception) {
                UNREACHED_STORES.add(store);
                LOGGER.log(Level.DEBUG, "cannot get the store ID of " + store, exception);
            }
        }
        List<Store> matches = listStores(storeId);
        return !matches.isEmpty() && matches.stream().allMatch(matches.get(0)::isSameNode) ? matches.get(0) : null;
    }

    /** Like {@link #findStore}, for a manager's recovery, which tries again after the exception. */
    public static Store getStore(String storeId) throws XAException {
        Store store = findStore(storeId);
        if (store == null) {
            throw XaErrors.createException(
                    XAException.XAER_RMFAIL, "no single registered client reaches store " + storeId);
        }
        return store;
    }

    /**
     * Returns a registered client of foundClient's node that may use xid, or else foundClient. Under access rules,
     * their certificates may belong to different applications. Makes no request if the node has no other client.
     */
    public static Store choosePermittedStore(Store foundStore, XalogXid xid) {
        List<Store> candidates = STORES.stream().filter(foundStore::isSameNode).toList();
        for (Store candidate : candidates.size() > 1 ? candidates : List.<Store>of()) {
            try {
                candidate.getStub().getBranch(xid);
                // A client without a pinned ID may have reached another store at that address.
                if (foundStore.getKnownStoreId().equals(candidate.getKnownStoreId())) {
                    return candidate;
                }
            } catch (PermissionDeniedException refusal) {
                LOGGER.log(Level.DEBUG, candidate + " may not use XID " + xid, refusal);
            } catch (XalogException failure) {
                // The caller's own request reports it, and a silent node must not cost a timeout for each client.
                break;
            }
        }
        return foundStore;
    }

    public static List<Store> listStores() {
        return List.copyOf(STORES);
    }

    private static List<Store> listStores(String storeId) {
        return STORES.stream().filter(store -> storeId != null && storeId.equals(store.getKnownStoreId())).toList();
    }
}
